"""The synthetic rule: how a stage combines its head's gradient with the gradients that come back from later stages.

S is the weight gradient of the head's loss. F is the first gradient that comes back for a batch, interim or true, and d
is its delay in steps. The optimizer descends u at m times its learning rate:

    cosine = <F, S> / (|F| |S|)                      each product averaged over max(20, d) steps
    a      = clamp(5 * cosine, 0, 1)                 the trust in the head
    r      = min(1, step / max(200, 10 d)) * clamp(cosine / 0.2, 0, 1)^2
    c      = min(1, (3 - 2 a) / sqrt(1 + 4 d))
    u      = (a * (S + r * bias) * |F| / |S| + c * F) / sqrt((a s)^2 + c^2)
    m      = sqrt((a s)^2 / (1 + lead / 300) + c^2)

s is the share of the step's rows that were not shed, and `lead` is the age of the newest true gradient in steps. The
bias is the release of two filters: one of F - S, and one of (true - interim) for batches that got both. A stage that
does not follow its head has a = 0, and c = 1 up to the delay that its `LeadController` tolerates. So has any stage
whose lead is within that delay over sqrt(cosine), and up to twice that lead a and c lie between the two cases.

The built-in model from random weights counts every cosine as 1. Its early stages' cosines fall as the chain's loss gets
far below their heads', and any partial trust would then keep it from falling further (journal/full-run-loss.md). In
a deep chain with SOAP, its first filter also takes a `SlowAverage` of the true gradients.
"""

import math
from dataclasses import astuple, dataclass

import numpy as np

from kinetic import native
from kinetic.interfaces import Arrival, Tensors
from kinetic.learning.filters import CorrectionFilter, SlowAverage
from kinetic.learning.layout import Array, copy_tensors
from kinetic.learning.sums import Statistics
from kinetic.learning.threads import call_on_slices
from kinetic.learning.wire import add_items

TRUSTED_COSINE = 0.2  # the cosine from which a head is fully trusted
USEFUL_TRUST, PRETRAINED_USEFUL_COSINE = 0.25, 0.7
AVERAGE_STEPS_MIN = 20.0
BIAS_RAMP_DELAYS = 10.0  # early corrections are outdated when they arrive
BIAS_RAMP_STEPS, HELD_BIAS_RAMP_STEPS = 200.0, 1500.0
LEAD_STEPS = 300.0  # the lead that halves the square of the synthetic gradient's rate
REPLAY_STEPS = 20.0  # a replay with weights that are more steps newer than its estimate loses weight in proportion
WEAK_HEAD_GAIN = 2.0  # late gradients make up for part of the rate that a weak head lacks
_ARRIVAL_SHARE = 0.5  # of the waiting first gradients that a step takes, which smooths bursts
_BURST_STEPS_MAX = 4.0  # c * F counts as the rows of at most this many steps
_NEGLIGIBLE_SHARE, _ROUNDING_SHARE = 1e-3, 1e-9
_ARRIVALS_NAME, _SCALARS_NAME = "predictor/rule/arrivals", "predictor/rule/scalars"


@dataclass(slots=True)
class Agreement:
    """Moving averages of the products of a late weight gradient and the synthetic one of the same batch."""

    prior_trust: float  # a lower limit of the trust, which fades as gradients arrive
    product: float = 0.0
    synthetic_square: float = 0.0
    gradient_square: float = 0.0

    @property
    def cosine(self) -> float:
        norms = math.sqrt(self.synthetic_square * self.gradient_square)
        return norms and self.product / norms

    @property
    def measured_trust(self) -> float:
        return min(1.0, max(0.0, self.cosine / TRUSTED_COSINE))

    @property
    def trust(self) -> float:
        return max(self.prior_trust, self.measured_trust)

    def observe_gradients(self, statistics: Statistics, step_count: float, delay_steps: float) -> None:
        """Give the comparisons in `statistics` the weight of `step_count` steps."""
        if not (statistics.compared_rows and step_count):
            return
        retention = math.exp(-step_count / max(AVERAGE_STEPS_MIN, delay_steps))
        factor = (1 - retention) / statistics.compared_rows
        self.prior_trust *= retention
        self.product = retention * self.product + factor * statistics.product
        self.synthetic_square = retention * self.synthetic_square + factor * statistics.synthetic_square
        self.gradient_square = retention * self.gradient_square + factor * statistics.gradient_square


@dataclass(slots=True)
class _Arrivals:
    row_count: float = 0.0  # of the first gradients that wait for a step
    weighted_rows: float = 0.0  # each row times its `compute_late_weight`
    late_weight: float = 0.0  # the mean of that, in the newest step that had arrivals
    shed_share: float = 0.0  # of the rows that await their first gradient


class SyntheticRule:
    """The rule's state for a flat stage gradient of `size` values.

    `true_weight` is the weight of true gradients. `is_trusted` gives the head full trust until gradients come back.
    `is_held` lengthens the ramp of r, for a stage that ignores its head at first. A head that `is_trusted` and is
    followed from the first step keeps its full trust.

    An element whose S is 0 gets no bias, which keeps an inactive unit still. With `has_sparse_gradients` it does,
    because an embedding's row is absent from most steps, and would lose most of its corrections.
    """

    def __init__(
        self,
        size: int,
        *,
        true_weight: float,
        is_trusted: bool,
        is_held: bool = False,
        has_sparse_gradients: bool = False,
        slow_average: SlowAverage | None = None,
    ) -> None:
        self._size, self._true_weight, self._has_sparse_gradients = size, true_weight, has_sparse_gradients
        self._slow_average = slow_average
        self._ramp_steps = HELD_BIAS_RAMP_STEPS if is_held else BIAS_RAMP_STEPS
        self._first, self._second = CorrectionFilter(size, "first_filter"), CorrectionFilter(size, "second_filter")
        self._arrival_sum, self._arrivals = np.zeros(size, np.float32), _Arrivals()
        self._has_prior_trust, self.has_fixed_trust = is_trusted, (is_trusted and not is_held) or not true_weight
        self.first_agreement, self.true_agreement = Agreement(float(is_trusted)), Agreement(float(is_trusted))

    @property
    def trust(self) -> float:
        return 1.0 if self.has_fixed_trust or not self._size else self.first_agreement.trust

    @property
    def has_waiting_gradients(self) -> bool:
        return self._arrivals.row_count > 0

    @property
    def interim_trust(self) -> float:
        """The weight of the interim gradients that this stage sends. Only true gradients vouch for them."""
        return 1.0 if self.has_fixed_trust else self.true_agreement.trust

    @property
    def is_head_useful(self) -> bool:
        """Only arriving gradients change this. A weak head degrades pretrained weights, so they need more agreement."""
        if self._has_prior_trust or self.has_fixed_trust:
            return self.trust >= USEFUL_TRUST
        return max(self.true_agreement.prior_trust, self.true_agreement.cosine) >= PRETRAINED_USEFUL_COSINE

    def add_interim(self, items: Array, statistics: Statistics, arrival: Arrival, step_rows: float) -> None:
        delay_steps = get_delay_steps(arrival)
        self._add_first(items, statistics, statistics.row_count, _compute_replay_weight(arrival), delay_steps)
        self.first_agreement.observe_gradients(statistics, statistics.compared_rows / step_rows, delay_steps)
        add_items(self._second.estimates, items)
        self._second.estimate_rows += statistics.row_count

    def add_feedback(self, items: Array, statistics: Statistics, arrival: Arrival, step_rows: float) -> None:
        """Split a sum of true gradients by the estimates that the ledgers counted."""
        delay_steps, weight = get_delay_steps(arrival), self._true_weight * _compute_replay_weight(arrival)
        if self._slow_average:
            self._slow_average.add_gradient(items, weight, delay_steps)
        first_rows = statistics.row_count
        if arrival.interim_count:
            second_rows = self._second.awaiting_rows
            if arrival.interim_count < arrival.awaiting_count:
                second_rows = min(first_rows, second_rows * arrival.interim_count / arrival.awaiting_count)
            factor = self._second.count_arrival(second_rows, weight, delay_steps) * second_rows / statistics.row_count
            add_items(self._second.corrections, items, factor)
            first_rows -= second_rows
        step_count = statistics.compared_rows / step_rows
        self.true_agreement.observe_gradients(statistics, step_count, delay_steps)
        if (first_share := first_rows / statistics.row_count) > _ROUNDING_SHARE:
            self._add_first(items, statistics, first_rows, weight, delay_steps)
            self.first_agreement.observe_gradients(statistics, weight * first_share * step_count, delay_steps)

    def mix_gradient(
        self,
        gradient: Array,
        statistics: Statistics,
        step: int,
        trust: float,
        lead_steps: float = 0.0,
        tolerated_steps: float = 0.0,
    ) -> float:
        """Overwrite a step's summed S with u, and return m. The result is 0 if there is nothing to descend.

        `trust` is a. Without any, late gradients have the full rate up to a delay of `tolerated_steps`, and a burst
        of them is spread over steps within that delay, because an adaptive optimizer would make one step of it.
        """
        agreement, arrivals, first, second = self.first_agreement, self._arrivals, self._first, self._second
        synthetic_share = 1 - statistics.shed_rows / statistics.row_count
        has_arrivals = arrivals.row_count > _NEGLIGIBLE_SHARE * statistics.row_count
        if has_arrivals:
            arrivals.late_weight = arrivals.weighted_rows / arrivals.row_count
        step_trust = trust * synthetic_share
        delay_steps = arrivals.late_weight and (arrivals.late_weight**-2 - 1) / 4
        late_rate = arrivals.late_weight
        if trust:
            late_rate = min(1.0, late_rate * (1 + WEAK_HEAD_GAIN * (1 - self.trust)))
        if has_arrivals and delay_steps:
            unused_share = 1 - trust / max(trust, self.trust) if trust else 1.0
            late_rate = max(late_rate, unused_share * min(1.0, tolerated_steps / delay_steps))
        total_weight = math.hypot(step_trust, late_rate)
        has_norms = agreement.synthetic_square and agreement.gradient_square
        norm_ratio = math.sqrt(agreement.gradient_square / agreement.synthetic_square) if has_norms else 1.0
        synthetic_factor = step_trust and trust * norm_ratio / total_weight
        ramp_factor = min(1.0, step / max(self._ramp_steps, BIAS_RAMP_DELAYS * delay_steps))
        bias_factor = synthetic_factor * ramp_factor * (1.0 if self.has_fixed_trust else agreement.measured_trust**2)

        # A shed row has no S to correct, so only the other rows' share of each arrival becomes a correction.
        shed_rows = arrivals.shed_share * first.estimate_rows + statistics.shed_rows
        first.estimate_rows += statistics.row_count
        arrivals.shed_share = shed_rows / first.estimate_rows
        correction_weight = arrivals.row_count and (1 - arrivals.shed_share) * first.weighted_rows / arrivals.row_count
        arrival_share = _ARRIVAL_SHARE if trust else self._select_share(statistics, tolerated_steps - lead_steps)
        arrival_factor = total_weight and late_rate / total_weight
        burst_steps = arrival_factor * arrival_share * arrivals.row_count / statistics.row_count
        arrival_factor *= _BURST_STEPS_MAX / max(_BURST_STEPS_MAX, burst_steps)
        arrivals.row_count *= 1 - arrival_share
        arrivals.weighted_rows *= 1 - arrival_share
        first_factor, second_factor = (
            bias_factor * item.compute_release_weight(statistics.row_count) for item in (first, second)
        )
        estimate_share, subtracted_share, release_share = first.advance_step(arrival_share, synthetic_share)
        if self._slow_average:
            self._slow_average.advance_step(first.corrections, synthetic_share)
        call_on_slices(
            native.mix_gradient,
            *(gradient, first.estimates, self._arrival_sum, first.corrections),
            *(estimate_share, subtracted_share, arrival_share, correction_weight, release_share),
            *(synthetic_factor, first_factor, self._has_sparse_gradients * first_factor, arrival_factor),
        )
        if second.is_used:
            shares = (*second.advance_step(1.0), synthetic_share * second_factor)
            call_on_slices(native.release_corrections, gradient, second.estimates, second.corrections, *shares)
        if self._true_weight:
            step_trust /= math.sqrt(1 + lead_steps / LEAD_STEPS)
        return math.hypot(step_trust, late_rate) if step_trust or has_arrivals else 0.0

    def dump_state(self) -> Tensors:
        scalars = [*astuple(self.first_agreement), *astuple(self.true_agreement), *astuple(self._arrivals)]
        state = {_SCALARS_NAME: np.array(scalars), _ARRIVALS_NAME: self._arrival_sum}
        if self._slow_average:
            state |= self._slow_average.dump_state()
        return state | self._first.dump_state() | self._second.dump_state()

    def load_state(self, state: Tensors) -> None:
        # Version 5 lacks the last scalar.
        arrays: Tensors = {
            _SCALARS_NAME: np.empty(len(state.get(_SCALARS_NAME, ()))),
            _ARRIVALS_NAME: self._arrival_sum,
        }
        copy_tensors(state, arrays)
        scalars = arrays[_SCALARS_NAME].tolist()
        self.first_agreement, self.true_agreement = Agreement(*scalars[:4]), Agreement(*scalars[4:8])
        self._arrivals = _Arrivals(*scalars[8:])
        self._first.load_state(state)
        self._second.load_state(state)
        if self._slow_average:
            self._slow_average.load_state(state)

    def load_bias(self, bias: Array, delay_steps: float, step_rows: float) -> None:
        self._first.load_bias(bias, delay_steps, step_rows)

    def _select_share(self, statistics: Statistics, spare_steps: float) -> float:
        """Return the share of the waiting gradients that is one step's worth, and leaves at most `spare_steps`."""
        waiting_steps = self._arrivals.row_count / statistics.row_count
        left_steps = min(waiting_steps - 1, spare_steps)
        return 1 - left_steps / waiting_steps if left_steps > _NEGLIGIBLE_SHARE else 1.0

    def _add_first(
        self, items: Array, statistics: Statistics, row_count: float, weight: float, delay_steps: float
    ) -> None:
        """Add the share of `items` that stands for `row_count` rows, as first gradients."""
        add_items(self._arrival_sum, items, weight * row_count / statistics.row_count)
        self._first.count_arrival(row_count, weight, delay_steps)
        self._arrivals.row_count += weight * row_count
        self._arrivals.weighted_rows += weight * row_count * compute_late_weight(delay_steps)


def read_waiting_gradient(state: Tensors) -> tuple[Array, float] | None:
    """Return the sum of the gradients in a saved state that have arrived and wait for a step, and its rows."""
    row_count = _Arrivals(*state[_SCALARS_NAME].tolist()[8:]).row_count if _SCALARS_NAME in state else 0.0
    return (state[_ARRIVALS_NAME], row_count) if row_count else None


def compute_late_weight(delay_steps: float) -> float:
    """Return c for a fully trusted head."""
    return 1 / math.sqrt(1 + 4 * delay_steps)


def get_delay_steps(arrival: Arrival) -> float:
    """A replay has new weights, but it corrects an estimate from the batch's own step."""
    return max(0.0, arrival.delay_steps, arrival.estimate_age_steps)


def _compute_replay_weight(arrival: Arrival) -> float:
    """The replays of a backlog use nearly the same weights, so their errors add up instead of averaging out."""
    return REPLAY_STEPS / max(REPLAY_STEPS, arrival.estimate_age_steps - arrival.delay_steps)
