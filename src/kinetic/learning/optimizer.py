"""The `StageOptimizer` of any stage whose parameters form one flat float32 buffer."""

import math
from collections.abc import Callable, Mapping
from dataclasses import astuple, dataclass
from functools import partial

import numpy as np

from kinetic.errors import DataError, NonFiniteError
from kinetic.interfaces import Arrival, LeadLimit, Tensors, UpdateOrigin
from kinetic.learning.adamw import AdamW, Updater
from kinetic.learning.divergence import STATE_NAME as _DIVERGENCE_NAME
from kinetic.learning.divergence import DivergenceDetector, read_detector_state
from kinetic.learning.filters import SlowAverage
from kinetic.learning.layout import Array, Layout, copy_tensors
from kinetic.learning.lead import LeadController
from kinetic.learning.limiter import GradientLimiter
from kinetic.learning.lookahead import BoundedLookahead, Lookahead
from kinetic.learning.outliers import OutlierDetector
from kinetic.learning.rule import USEFUL_TRUST, SyntheticRule, get_delay_steps
from kinetic.learning.schedule import (
    HEAD_WARMUP_STEPS,
    LOOKAHEAD_STEPS,
    SYNTHETIC_LOOKAHEAD_STEPS,
    StepRate,
    compute_decay_factor,
    compute_momentum_factor,
    compute_schedule_factor,
    compute_warmup_factor,
    get_head_rate,
    has_whitening,
    scale_progress,
    select_lookahead_steps,
)
from kinetic.learning.settings import PredictorSettings, TrainingSettings
from kinetic.learning.soap import SYNTHETIC_MEAN_SHARE, Soap, remove_rotations
from kinetic.learning.sums import EncodedSum, HostGradientSum, view_sums
from kinetic.learning.whitening import Whitener, estimate_whitening_bytes
from kinetic.learning.wire import check_finite, create_encoded, sum_products, write_items

STATE_VERSION = 6
_STATE_COPIES_MAX = 9  # weights, their look-ahead, two moments, the waiting gradients, and two vectors of each filter
_POST_HOOK_COPIES = 3  # the range and the float32 values of `BoundedLookahead`
_AVERAGES_NAME, _FLAGS_NAME = "optimizer/averages", "optimizer/late_flags"
_LOOKAHEAD_NAME, _HOOK_WRITES_NAME = "optimizer/lookahead_weights", "optimizer/has_hook_writes"
_AVERAGE_RATE = 0.02
_OUTAGE_MARGIN_STEPS = 32  # only an outage takes a stage this far beyond its measured lead
_ONSET_COSINE_MIN = 0.1
_REFERENCE_STEPS = 20  # that measure the reference norm of a stage with moments of plain gradients
_NORM_MIN = 1e-20  # keeps a normalizing factor within float32
_SQUARE_SUM_MAX = 1e30  # keeps AdamW's second moment within float32

UpdaterFactory = Callable[[Array, Array], Updater]  # gets the flat weights and the flat gradient


@dataclass(frozen=True, slots=True)
class StageParameters:
    """What a back end tells the optimizer about one stage."""

    layout: Layout
    head_layout: Layout  # empty at the last stage and under other rules
    create_weights: Callable[[], Array]  # each returns a new flat buffer of initial values
    create_head_weights: Callable[[], Array]
    stage_count: int
    is_last: bool
    has_random_weights: bool  # then the head is trusted until later gradients say otherwise
    has_trained_weights: bool  # then gradients are not normalized; both are false with a fixed seed
    is_held: bool  # whether the stage ignores its head during the head's warm-up
    is_normalized: bool  # whether a scale-invariant optimizer gets gradients divided by their usual norm
    rate_factors: Mapping[str, float] | None = None  # see `AdamW`
    loss_scale_range: tuple[float, float] = (0.0, math.inf)  # see `select_scale_range`
    has_exact_vectors: bool = False  # whether `encode_exact_values` is used
    has_sparse_gradients: bool = False  # see `SyntheticRule`
    has_slow_average: bool = False  # see `SlowAverage`
    progress_scale: float = 1.0  # see `compute_progress_scale`
    head_rate_max: float = math.inf
    has_summed_loss: bool = False  # then a step's gradient is not divided by its rows; the reported loss still is
    loss_floor: float = 0.0  # see `LeadController`


@dataclass(slots=True)
class _Averages:
    """All fields are floats, so that they are saved as one array."""

    update_count: float = 0.0
    step_rows: float = 0.0
    gradient_norm: float = 0.0
    loss: float = 0.0  # of the head, if there is one
    delay_steps: float = 0.0  # of the newest feedback, plus the steps since it arrived
    real_loss: float = 0.0  # of the last stage, as the feedback reports it
    head_gradient_norm: float = 0.0
    weight_step_count: float = 0.0  # the steps that changed the stage's weights
    release_factor: float = 0.0  # on the trust; rises from 0 to 1 after the head's warm-up
    reference_norm: float = 1.0  # to which gradients are normalized; 0 until it is measured
    shed_step_count: float = 0.0  # the steps whose rows were all shed
    allows_normalization: float = 1.0  # 0 for pretrained weights; the moments of release 0.3.0 are always normalized
    unclipped_norm: float = 0.0  # `gradient_norm` before clipping
    norm_share: float = 0.0  # the newest true gradients' `Statistics.norm_share`, for one row
    idle_step_count: float = 0.0  # the job's first steps, which had no gradient to descend yet
    peak_norm: float = 0.0  # the highest `gradient_norm`; 0 in the states of formats 1 to 5
    norm_growth: float = 1.0  # of `peak_norm`; it multiplies `reference_norm` for the stage, but not for its head


class FlatOptimizer:
    """Steps a stage and its head from the sums of a `GradientAccumulator`. It continues from `state` if that is given.

    A held stage follows only late gradients until its head has had its warm-up to train. An untrained head destroys
    pretrained weights, and can leave a model that is trained from scratch on a plateau.
    """

    def __init__(
        self,
        stage: StageParameters,
        training: TrainingSettings,
        settings: PredictorSettings,
        state: Tensors | None,
        create_updater: UpdaterFactory | None = None,
    ) -> None:
        layout, head_layout = stage.layout, stage.head_layout
        self._stage, self._training = stage, training
        self._open = HostGradientSum(
            [math.prod(shape) for item in (layout, head_layout) for shape in item.shapes.values()]
        )
        self._gradient, self._head_gradient, _ = np.split(self._open.vector, np.cumsum([layout.size, head_layout.size]))
        self._weights = stage.create_weights() if state is None else layout.join_tensors(state, "model/")
        self._head_weights = stage.create_head_weights() if head_layout.size else np.empty(0, np.float32)
        self._updater: Updater
        if create_updater:
            self._updater = create_updater(self._weights, self._gradient)
        else:
            self._updater = _select_updater(training, has_rule=bool(head_layout.size))(
                *(layout, self._weights, self._gradient),
                learning_rate=training.learning_rate,
                betas=training.betas,
                weight_decay=training.weight_decay,
                rate_factors=stage.rate_factors,
            )
        momentum_factor = 1.0 if create_updater else compute_momentum_factor(training.betas[0])
        self._synthetic_lookahead_steps = momentum_factor * SYNTHETIC_LOOKAHEAD_STEPS
        self._head_updater = _select_updater(training, has_rule=False)(
            *(head_layout, self._head_weights, self._head_gradient),
            learning_rate=get_head_rate(training, settings, head_layout.size, stage.head_rate_max),
            betas=(0.9, 0.99),
            weight_decay=settings.weight_decay,
            prefix="optimizer/predictor_",
        )
        self._is_exact = stage.has_exact_vectors and training.wire_dtype != "float32"
        self._whitener = self._head_whitener = None
        if has_whitening(training):
            # A shorter gradient lowers SGD's rate, and AdamW's until its second moment has followed. That suits random
            # weights, but a fine-tuning job ends before then (journal/whitening-onset.md).
            keeps_norm = stage.has_trained_weights or not self._updater.is_scale_invariant
            self._whitener = Whitener(
                *(layout, self._weights, self._gradient, "optimizer/whitening/"),
                keeps_norm=keeps_norm,
                estimates_decay=self._updater.has_user_code,
            )
        if has_whitening(training) and head_layout.size:  # A head must follow the activations of a whitened stage.
            self._head_whitener = Whitener(
                head_layout, self._head_weights, self._head_gradient, "optimizer/predictor_whitening/"
            )
        self._has_seen_hook_writes: bool | None = None  # None without post hooks, and until their first call
        if self._has_post_hooks() and state and _HOOK_WRITES_NAME in state:
            self._has_seen_hook_writes = bool(state[_HOOK_WRITES_NAME])
        self._lookahead = self._create_stage_lookahead()
        self._head_lookahead = self._create_lookahead(self._head_weights, head_layout, "optimizer/predictor_lookahead")
        self._limiter, self._outliers = GradientLimiter(), OutlierDetector()
        self._rule, self._lead = None, LeadController(stage.stage_count, stage.loss_floor)
        if head_layout.size:
            self._rule = SyntheticRule(
                layout.size,
                true_weight=settings.bias_weight,
                is_trusted=stage.has_random_weights,
                is_held=stage.is_held,
                has_sparse_gradients=stage.has_sparse_gradients,
                slow_average=SlowAverage(self._weights) if stage.has_slow_average else None,
            )
        self._late_flags = [False] * len(layout.shapes)  # which parameters got a late gradient since the step
        self._averages = _Averages(
            release_factor=float(not (stage.is_held and self._rule)),
            allows_normalization=float(not stage.has_trained_weights),
        )
        self._schedule_factor: float | None = None  # of this leader's last step
        self._detector = None
        if stage.is_last:
            self._detector = DivergenceDetector(
                read_detector_state(state), is_fatal=settings.drift_monitor, scale_range=stage.loss_scale_range
            )
        if state is not None:
            self._load_state(state)

    def add_update(self, sums: bytes) -> None:
        self._open.add_sums(_view_finite_sums(sums))

    def add_feedback(self, sums: bytes, arrival: Arrival) -> None:
        items, statistics, _ = _view_finite_sums(sums)
        if not (self._rule and statistics.row_count):
            return
        averages, step_rows = self._averages, self._averages.step_rows or statistics.row_count
        gradient = self._split_late_items(items)
        self._rule.add_feedback(gradient, statistics, arrival, step_rows)
        if square_sum := check_finite(gradient, "the gradient sum"):  # The rule spreads an outlier over several steps.
            self._outliers.observe_norm(math.sqrt(square_sum / statistics.row_count))
        loss = statistics.loss_sum / statistics.row_count
        # The gap levels off in an outage, so it would overstate the delay that is tolerated afterwards.
        is_short_delay = arrival.delay_steps <= _OUTAGE_MARGIN_STEPS and not self._rule.has_fixed_trust
        if is_short_delay or not self._is_head_followed(self._rule):
            gap = (statistics.weight_product - sum_products(gradient, self._weights)) / statistics.row_count
            self._lead.observe_gradient(gap, loss, arrival.delay_steps, statistics.row_count / step_rows)
        rate = min(1.0, _AVERAGE_RATE * statistics.row_count / step_rows) if averages.real_loss else 1.0
        averages.real_loss += rate * (loss - averages.real_loss)
        self._limiter.observe_loss(loss, averages.real_loss)
        averages.delay_steps = get_delay_steps(arrival)
        averages.norm_share = statistics.norm_share / statistics.row_count

    def add_interim(self, sums: bytes, arrival: Arrival) -> None:
        items, statistics, _ = _view_finite_sums(sums)
        if self._rule and statistics.row_count:
            step_rows = self._averages.step_rows or statistics.row_count
            self._rule.add_interim(self._split_late_items(items), statistics, arrival, step_rows)

    def apply_update(self, step: int, progress: float) -> None:
        averages, statistics = self._averages, self._open.take_statistics()
        if not statistics.row_count:
            return
        progress = scale_progress(progress, self._stage.progress_scale)
        if self._detector:
            learning_rate = self._get_learning_rate(compute_schedule_factor(self._training, step, progress))
            self._detector.observe_loss(statistics.loss_sum / statistics.row_count, statistics.row_count, learning_rate)
        averages.update_count += 1
        averages.norm_share = statistics.norm_share / statistics.row_count or averages.norm_share
        averages.delay_steps += 1
        # Backpropagation divides by each step's own row count, as PyTorch does.
        rate = 1.0 if self._training.rule == "backprop" else max(_AVERAGE_RATE, 1 / averages.update_count)
        averages.step_rows += rate * (statistics.row_count - averages.step_rows)
        if statistics.has_vector:
            rate = max(_AVERAGE_RATE, 1 / (averages.update_count - averages.shed_step_count))
            loss = statistics.loss_sum / (statistics.row_count - statistics.shed_rows)
            averages.loss += rate * (loss - averages.loss)
            self._limiter.observe_loss(loss, averages.loss)
        else:
            averages.shed_step_count += 1
            self._open.vector.fill(0)
        flags, parameter_count = self._open.flags.tolist(), len(self._late_flags)
        has_gradient, rule_factor, trust = flags[:parameter_count], 1.0, 0.0
        # The last stage's weights are old when its gradients reach the earlier stages, so it looks ahead too.
        lookahead_steps = self._synthetic_lookahead_steps
        if rule := self._rule:
            has_gradient = [flag or late for flag, late in zip(flags, self._late_flags, strict=False)]
            if statistics.has_vector:
                self._step_head(flags[parameter_count:], step, progress)
            self._advance_release(step, progress)
            self._lead.update_limit(step, progress)
            lead_steps = averages.delay_steps - 1  # before this step
            trust, tolerated_steps = self._select_head_weight(rule, lead_steps)
            rule_factor = rule.mix_gradient(self._gradient, statistics, step, trust, lead_steps, tolerated_steps)
            if (trust and statistics.has_vector) or not (trust or rule.has_waiting_gradients):
                self._late_flags = [False] * parameter_count  # Otherwise the arrivals are spread over further steps.
            lookahead_steps = lookahead_steps if trust else min(LOOKAHEAD_STEPS, lead_steps)
        scale = 0.0
        if rule_factor:
            averages.weight_step_count += 1
            # Without trust, a step takes about its own rows' worth of gradients, and a recipe divides by that count.
            is_current = not trust and self._training.rule == "synthetic"
            row_count = statistics.row_count if is_current and self._stage.has_trained_weights else averages.step_rows
            row_count = 1.0 if self._stage.has_summed_loss else row_count
            usual_norm = averages.gradient_norm
            scale, norm, averages.gradient_norm = self._scale_gradient(
                self._gradient, row_count, usual_norm, averages.weight_step_count, is_head=False
            )
            if norm and not rule:
                self._outliers.observe_norm(norm)
            # The other rules are references, and AdamW's second moment limits its steps.
            if self._training.rule == "synthetic" and not self._updater.is_scale_invariant and norm:
                self._limiter.observe_norm(norm, has_outliers=self._outliers.has_outliers)
                scale *= self._limiter.factor
            if not averages.reference_norm and averages.weight_step_count >= _REFERENCE_STEPS:
                averages.reference_norm = averages.gradient_norm
            # A recipe relies on AdamW's longer steps while its gradient grows.
            if averages.reference_norm and usual_norm > averages.peak_norm:
                averages.norm_growth *= usual_norm / (averages.peak_norm or usual_norm)
                averages.peak_norm = usual_norm
            if averages.allows_normalization:
                scale *= self._compute_normalization_factor(self._updater, usual_norm or norm, averages.norm_growth)
        else:
            has_gradient = [False] * parameter_count
            averages.idle_step_count += averages.idle_step_count == step
        step_rate = StepRate(
            step, compute_schedule_factor(self._training, *self._delay_schedule(step, progress)), rule_factor
        )
        self._schedule_factor = step_rate.schedule_factor
        # The covariances are those of a few ordinary steps, and their transform would turn an outlier into noise.
        whitener = None if self._outliers.has_outliers else self._whitener
        _step_updater(self._updater, whitener, scale, has_gradient, step_rate)
        if any(has_gradient) and self._has_post_hooks():
            self._record_hook_writes()
        lookahead_steps = select_lookahead_steps(self._training, lookahead_steps)
        constrained_layout = self._stage.layout if self._updater.has_user_code else None
        self._lookahead.observe_step(self._gradient, any(has_gradient) * lookahead_steps, constrained_layout)

    def get_lead_limit(self) -> LeadLimit:
        if not self._rule or self._is_head_followed(self._rule):
            return LeadLimit()
        return LeadLimit(int(self._lead.limit_steps), covers_outage=self._covers_outage())

    def dump_weights(self, trailer: bytes = b"") -> bytes:
        """Return the encoded parameters of the stage and the head, the scalars of `Weights`, and `trailer`."""
        size = len(self._weights) + len(self._head_weights) + 2
        return create_encoded(b"", size, self._training.wire_dtype, self._write_weights, trailer)

    def encode_exact_values(self) -> list[bytes]:
        """Return the stage's and the head's float32 values at `find_vector_indices`, if `dump_weights` rounds them.

        Bfloat16 rounds a normalization gain of 1.003 to 1. It could also cross a step hook's bound, so a stage
        with a `BoundedLookahead` has all of its values.
        """
        return [item.get_exact_values().tobytes() for item in (self._lookahead, self._head_lookahead)]

    def dump_state(self) -> Tensors:
        state = self._stage.layout.split_buffer(self._weights, "model/") | self._updater.dump_state()
        state[_AVERAGES_NAME] = np.array([STATE_VERSION, *astuple(self._averages)])
        if self._rule:
            state |= self._get_head_views() | self._head_updater.dump_state() | self._rule.dump_state()
            state[_FLAGS_NAME] = np.array(self._late_flags, np.uint8)
            state |= self._lead.dump_state()
        for whitener in filter(None, (self._whitener, self._head_whitener)):
            state |= whitener.dump_state()
        state |= self._lookahead.dump_state() | self._head_lookahead.dump_state()
        if self._has_seen_hook_writes is not None:
            state[_HOOK_WRITES_NAME] = np.array(self._has_seen_hook_writes, np.uint8)
        state |= self._limiter.dump_state() | self._outliers.dump_state()
        if self._detector:
            state[_DIVERGENCE_NAME] = self._detector.dump_state().view(np.uint8)  # opaque; it may hold infinity
        return state

    def get_metrics(self) -> dict[str, float]:
        averages = self._averages
        metrics = {"loss": averages.loss, "gradient_norm": averages.gradient_norm}
        if self._schedule_factor is not None and (rate := self._get_learning_rate(self._schedule_factor)) is not None:
            metrics["learning_rate"] = rate
        if self._limiter.factor < 1:
            metrics["gradient_factor"] = self._limiter.factor
        if rule := self._rule:
            metrics |= {"trust": self._get_trust(rule), "agreement": rule.true_agreement.cosine}
            metrics |= {"real_loss": averages.real_loss, "delay_steps": averages.delay_steps}
        return metrics | (self._detector.get_metrics() if self._detector else {})

    def read_origin(self, sums: bytes) -> UpdateOrigin | None:
        return None

    def has_changed_buffers(self) -> bool:
        return False

    def is_awaiting_pass(self) -> bool:
        return False

    def get_notice(self) -> str | None:
        return None

    def _delay_schedule(self, step: int, progress: float) -> tuple[int, float]:
        """The stage's schedule starts with its first gradient. Otherwise a short job would lose its first rates."""
        own_step = max(0, step - int(self._averages.idle_step_count))
        return own_step, progress * own_step / step if own_step < step else progress

    def _get_learning_rate(self, schedule_factor: float) -> float | None:
        return self._training.learning_rate * schedule_factor

    def _has_post_hooks(self) -> bool:
        return False

    def _has_hook_writes(self) -> bool:
        return False

    def _record_hook_writes(self) -> None:
        """Passes are bounded from the first step whose post hooks write to the weights, until the job ends."""
        self._has_seen_hook_writes = bool(self._has_seen_hook_writes) or self._has_hook_writes()
        if self._has_seen_hook_writes != isinstance(self._lookahead, BoundedLookahead):
            previous, self._lookahead = self._lookahead, self._create_stage_lookahead()
            self._lookahead.copy_history(previous)

    def _create_stage_lookahead(self) -> Lookahead:
        if self._has_post_hooks() and self._has_seen_hook_writes is not False:
            return BoundedLookahead(self._weights, _LOOKAHEAD_NAME, has_exact_values=self._is_exact)
        return self._create_lookahead(self._weights, self._stage.layout, _LOOKAHEAD_NAME)

    def _create_lookahead(self, weights: Array, layout: Layout, name: str) -> Lookahead:
        exact_indices = layout.find_vector_indices() if self._is_exact else None
        return Lookahead(weights, self._training.wire_dtype, name, exact_indices)

    def _write_weights(self, items: Array) -> None:
        size = len(self._weights)
        self._lookahead.write_weights(items[:size])
        self._head_lookahead.write_weights(items[size:-2])
        scalars, averages = np.zeros(2, np.float32), self._averages
        if (rule := self._rule) and size:  # No weight gradient can vouch for the head of a frozen stage.
            # A short job releases its heads untrained, and one that only samples would never catch up.
            is_untrained = averages.release_factor < 1 or averages.update_count < HEAD_WARMUP_STEPS
            interim_trust = self._is_head_followed(rule) * rule.interim_trust * self._get_phase_factor()
            scalars[:] = is_untrained or self._get_trust(rule) > 0, interim_trust
        write_items(scalars, items[-2:])

    def _split_late_items(self, items: Array) -> Array:
        """Record the flags of feedback or interim sums, and return their gradient."""
        flags = items[len(self._weights) :].tolist()
        self._late_flags = [bool(old or new) for old, new in zip(self._late_flags, flags, strict=True)]
        return items[: len(self._weights)]

    def _step_head(self, has_gradient: list[bool], step: int, progress: float) -> None:
        averages, step_count = self._averages, self._averages.update_count - self._averages.shed_step_count
        usual_norm = averages.head_gradient_norm
        scale, norm, averages.head_gradient_norm = self._scale_gradient(
            self._head_gradient, averages.step_rows, usual_norm, step_count, is_head=True
        )
        scale *= self._compute_normalization_factor(self._head_updater, usual_norm or norm)
        warmup_factor = compute_warmup_factor(HEAD_WARMUP_STEPS, step, progress)
        rate = StepRate(step, warmup_factor * compute_decay_factor(self._training, progress), 1.0)
        _step_updater(self._head_updater, self._head_whitener, scale, has_gradient, rate)
        lookahead_steps = select_lookahead_steps(self._training, SYNTHETIC_LOOKAHEAD_STEPS)
        self._head_lookahead.observe_step(self._head_gradient, any(has_gradient) * lookahead_steps)

    def _advance_release(self, step: int, progress: float) -> None:
        """`release_factor` is 0 during the head's warm-up, and then rises to 1 over a period of the same length."""
        averages = self._averages
        if averages.release_factor < 1 and compute_warmup_factor(HEAD_WARMUP_STEPS, step, progress) == 1:
            increment = compute_warmup_factor(HEAD_WARMUP_STEPS, 0, progress / (step + 1))
            averages.release_factor = min(1.0, averages.release_factor + increment)

    def _is_head_followed(self, rule: SyntheticRule) -> bool:
        """Return whether the stage can learn from its head alone. If not, its `LeadController` limits its lead."""
        # A pretrained stage waits until the end of the phase-in, so that its trust never rises without feedback.
        release_factor = self._averages.release_factor
        is_released = release_factor > 0 if self._stage.has_random_weights else release_factor == 1
        return not self._stage.layout.size or (is_released and rule.is_head_useful)

    def _covers_outage(self) -> bool:
        """The wait for a job's first true gradient is no outage: the later stages may still be building the model."""
        return self._stage.has_random_weights and (self._averages.release_factor > 0 or self._lead.has_measurement)

    def _get_phase_factor(self) -> float:
        return max(USEFUL_TRUST, self._averages.release_factor) if self._stage.layout.size else 1.0

    def _get_trust(self, rule: SyntheticRule) -> float:
        """In an outage, a stage from random weights follows even a weak head, or one that is in its warm-up."""
        if self._is_head_followed(rule):
            return rule.trust * self._get_phase_factor()
        is_outage = self._averages.delay_steps > self._lead.limit_steps + _OUTAGE_MARGIN_STEPS
        return USEFUL_TRUST if is_outage and self._covers_outage() else 0.0

    def _select_head_weight(self, rule: SyntheticRule, lead_steps: float) -> tuple[float, float]:
        """Return the weight of the head in this step, and the delay up to which late gradients have the full rate.

        A head only bridges the delay. Its weight rises from 0 to the trust between an onset and twice that lead.
        The onset is the tolerated delay, and later for a head with a low cosine.
        """
        trust, tolerated_steps = self._get_trust(rule), self._lead.tolerated_steps
        if not self._is_head_followed(rule):
            return trust, min(tolerated_steps, self._lead.limit_steps)
        if rule.has_fixed_trust or not self._lead.has_measurement:
            return trust, 0.0
        tolerated_steps = min(tolerated_steps, _OUTAGE_MARGIN_STEPS)
        onset_steps = max(1.0, tolerated_steps) / math.sqrt(max(_ONSET_COSINE_MIN, rule.true_agreement.cosine))
        return trust * min(1.0, max(0.0, lead_steps / min(onset_steps, _OUTAGE_MARGIN_STEPS) - 1)), tolerated_steps

    def _scale_gradient(
        self, gradient: Array, row_count: float, usual_norm: float, step_count: float, *, is_head: bool
    ) -> tuple[float, float, float]:
        """Return the factor on the summed `gradient`, the norm with that factor, and the norm's new moving average.

        With the usual row count as `row_count`, each row has the same weight, also in a partial step.
        """
        scale, norm = 1 / row_count, math.sqrt(check_finite(gradient, "the gradient sum"))
        limit = min((self._training.clip_ratio or 0) * usual_norm or math.inf, self._training.clip_norm or math.inf)
        averages, rate = self._averages, max(_AVERAGE_RATE, 1 / step_count)
        if self._training.global_clip_norm and not is_head:
            share = averages.norm_share or 1 / self._stage.stage_count
            limit = min(limit, self._training.global_clip_norm * math.sqrt(share))
            previous = averages.unclipped_norm or norm * scale
            averages.unclipped_norm = previous + rate * (norm * scale - previous)
        if limit < norm * scale:
            scale = limit / norm
        usual_norm += rate * (norm * scale - usual_norm)
        return scale, norm * scale, usual_norm

    def _compute_normalization_factor(self, updater: Updater, usual_norm: float, growth: float = 1.0) -> float:
        """A loss such as CTC starts with gradients far larger than its later ones.

        Without normalization, AdamW's second moment holds the steps back for a thousand steps after that. The learning
        rate of a fine-tuning recipe relies on those smaller steps (journal/bugs-learning.md, bug 52).
        `usual_norm` excludes the present step, or the factor would weaken the steps of a rare class.
        """
        is_normalized = self._stage.is_normalized and updater.is_scale_invariant and usual_norm > _NORM_MIN
        return (is_normalized and growth * self._averages.reference_norm / usual_norm) or 1.0

    def _get_head_views(self) -> Tensors:
        return self._stage.head_layout.split_buffer(self._head_weights, "predictor/")

    def _has_saved_head(self, state: Tensors) -> bool:
        return all(name in state and state[name].shape == view.shape for name, view in self._get_head_views().items())

    def _load_state(self, state: Tensors) -> None:
        version, *averages = state.get(_AVERAGES_NAME, np.ones(1)).tolist()
        if version == 4:
            self._migrate_state(state, averages)
            return
        if version == 5:  # the first column of "steps" became "counts"
            names = [name for name in ("optimizer/steps", "optimizer/predictor_steps") if name in state]
            state = state | {name.replace("steps", "counts"): state[name][:, 0] for name in names}
        elif version != STATE_VERSION:
            raise DataError(f"The saved optimizer state has version {version:g}; expected 4 to {STATE_VERSION}.")
        self._averages = _Averages(*averages)
        if self._training.optimizer != "soap":
            state = remove_rotations(state, self._stage.layout, "optimizer/")
            state = remove_rotations(state, self._stage.head_layout, "optimizer/predictor_")
        self._updater.load_state(state)
        if select_lookahead_steps(self._training, LOOKAHEAD_STEPS):
            self._lookahead.load_state(state)
            self._head_lookahead.load_state(state)
        self._lead.load_state(state)
        self._limiter.load_state(state)
        self._outliers.load_state(state)
        for whitener in filter(None, (self._whitener, self._head_whitener)):
            whitener.load_state(state)
        # In version 5 the built-in PyTorch head had other sizes, and `create_initial_averages` is for a new boundary.
        if self._rule and (version == 5 or not self._averages.update_count) and not self._has_saved_head(state):
            self._averages.release_factor = 0.0
            self._rule.first_agreement.prior_trust = self._rule.true_agreement.prior_trust = 0.0
        elif self._rule:
            flags = np.array(self._late_flags)
            copy_tensors(state, self._get_head_views() | {_FLAGS_NAME: flags})
            self._late_flags = flags.tolist()
            self._head_updater.load_state(state)
            self._rule.load_state(state)

    def _migrate_state(self, state: Tensors, averages: list[float]) -> None:
        """Load the state of releases 0.1.0 and 0.2.0. A predictor whose form no longer exists starts afresh."""
        update_count, step_rows, gradient_norm, loss, delay_steps, *_ = averages
        self._averages = _Averages(update_count, step_rows, gradient_norm, loss, delay_steps)
        self._averages.weight_step_count = update_count
        self._averages.reference_norm = self._averages.head_gradient_norm = gradient_norm or 1.0  # the moments' scale
        for prefix, layout in (("optimizer/", self._stage.layout), ("optimizer/predictor_", self._stage.head_layout)):
            state = state | {f"{prefix}counts": np.full(len(layout.shapes), update_count)}
        self._updater.load_state(state)
        views = self._get_head_views()
        has_head = self._has_saved_head(state)
        is_trained = has_head and update_count >= HEAD_WARMUP_STEPS
        is_trusted = is_trained or (has_head and not self._stage.is_held)
        self._averages.release_factor = float(is_trusted or not self._rule)
        if not self._rule:
            return
        self._rule.first_agreement.prior_trust = self._rule.true_agreement.prior_trust = float(is_trusted)
        if has_head:
            copy_tensors(state, views)
            self._head_updater.load_state(state)
            bias = Layout({"late_bias": (len(self._weights),)}).join_tensors(state, "predictor/")
            self._rule.load_bias(bias, delay_steps, step_rows)


def restart_row_average(state: Tensors) -> Tensors:
    """Return `state` for steps of another size. A lagging `step_rows` would scale their gradients."""
    version, *values = state[_AVERAGES_NAME].tolist()
    if version < 5:
        return state
    averages = _Averages(*values)
    averages.update_count = averages.shed_step_count = 0.0
    return state | {_AVERAGES_NAME: np.array([version, *astuple(averages)])}


def read_normalization_factor(state: Tensors) -> float:
    """Return the factor on the gradients of a stage that `is_normalized`, if its optimizer is scale-invariant."""
    averages = _Averages(*state[_AVERAGES_NAME].tolist()[1:])
    is_normalized = averages.allows_normalization and averages.gradient_norm > _NORM_MIN
    return (is_normalized and averages.norm_growth * averages.reference_norm / averages.gradient_norm) or 1.0


def create_initial_averages(source: Tensors | None) -> Tensors:
    """Return those of a new stage that has some parameters of the state `source`, and moments of plain gradients."""
    allows_normalization = _Averages(*source[_AVERAGES_NAME].tolist()[1:]).allows_normalization if source else 1.0
    averages = _Averages(reference_norm=0.0, allows_normalization=allows_normalization)
    return {_AVERAGES_NAME: np.array([STATE_VERSION, *astuple(averages)])}


def estimate_state_bytes(layout: Layout, head_size: int, *, has_post_hooks: bool = False) -> int:
    """Return an upper bound of `dump_state` with AdamW. The copies that a head lacks cover its whitening."""
    value_count = _STATE_COPIES_MAX * (layout.size + head_size) + has_post_hooks * _POST_HOOK_COPIES * layout.size
    return 4 * value_count + estimate_whitening_bytes(layout) + (1 << 16)


def _step_updater(
    updater: Updater, whitener: Whitener | None, scale: float, has_gradient: list[bool], rate: StepRate
) -> None:
    """The step is P(updater(P(G))). It is updater(P(P(G))) if a transform of the result could break a constraint."""
    if not (whitener and any(has_gradient)):
        updater.apply_gradient(scale, has_gradient, rate)
        return
    whitener.start_step()
    updater.apply_gradient(
        scale, has_gradient, rate, partial(whitener.whiten_gradient, is_squared=updater.has_user_code)
    )
    if updater.has_user_code:
        whitener.observe_change(has_gradient)
    else:
        whitener.whiten_change(has_gradient)


def _select_updater(training: TrainingSettings, *, has_rule: bool) -> Callable[..., AdamW]:
    return partial(Soap, mean_share=has_rule * SYNTHETIC_MEAN_SHARE) if training.optimizer == "soap" else AdamW


def _view_finite_sums(data: bytes) -> EncodedSum:
    sums = view_sums(data)
    square_sum, loss_sum = check_finite(sums.items, "the gradient sum"), sums.statistics.loss_sum
    if square_sum > _SQUARE_SUM_MAX or not math.isfinite(sum(sums.statistics)):
        raise NonFiniteError(f"The gradient sum has norm {math.sqrt(square_sum):.3g} and loss {loss_sum:.3g}.")
    return sums
