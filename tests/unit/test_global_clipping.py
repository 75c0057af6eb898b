"""`training.global_clip_norm` limits the whole model's gradient norm, from the stages' earlier norms."""

from functools import partial

import numpy as np
import pytest
from torch import nn

from kinetic.backends.models import create_model
from kinetic.errors import ConfigError
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings
from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, SampleDataset
from tests.unit.test_pytorch_losses import create_sgd

LIMIT = 1e-3


def build_pipeline():
    stages = [nn.Linear(FEATURE_COUNT, 8), nn.Linear(8, 8), nn.Linear(8, CLASS_COUNT)]
    stages[1].weight.data *= 0.1  # so that the stages' norms differ
    return Pipeline(stages, create_optimizer=create_sgd)


create_chain = partial(Chain, build_pipeline, clip_ratio=0, whitening=False)


def measure_step(chain, step):
    """Return the norm of each stage's change."""
    before, after = chain.get_parameters(), chain.train_steps([step]).get_parameters()
    changes = [[(after[name] - before[name]).ravel() for name in after if name[0] == stage] for stage in "012"]
    return np.array([np.linalg.norm(np.concatenate(parts)) for parts in changes])


def test_steps_have_the_norm_of_the_limit_and_the_proportions_of_the_gradient():
    chain = create_chain(rule="backprop", global_clip_norm=LIMIT)
    norms = [measure_step(chain, step) for step in range(30)]
    np.testing.assert_allclose(np.linalg.norm(norms, axis=1), LIMIT, rtol=0.01)
    unclipped = np.mean([measure_step(create_chain(rule="backprop"), step) for step in range(8)], axis=0)
    assert unclipped.max() > 3 * unclipped.min()
    np.testing.assert_allclose(norms[-1] / LIMIT, unclipped / np.linalg.norm(unclipped), rtol=0.2)


def test_first_clipped_step_has_the_proportions_of_the_gradient():
    norms = measure_step(create_chain(rule="backprop", global_clip_norm=LIMIT), 0)
    unclipped = measure_step(create_chain(rule="backprop"), 0)
    np.testing.assert_allclose(norms / LIMIT, unclipped / np.linalg.norm(unclipped), rtol=0.01)


def test_stage_that_awaits_its_first_gradient_keeps_its_share():
    unclipped = measure_step(create_chain(rule="backprop"), 0)
    chain = create_chain(global_clip_norm=LIMIT, step_count=10_000).train_steps(range(2), delay=5)
    assert chain.leaders[-1]._averages.norm_share == pytest.approx(unclipped[-1] ** 2 / (unclipped**2).sum(), rel=0.01)


def test_high_limit_changes_nothing():
    chains = [create_chain(rule="backprop", global_clip_norm=limit).train_steps(range(3)) for limit in (None, 1e3)]
    np.testing.assert_equal(*(chain.get_parameters() for chain in chains))


def test_late_gradients_carry_the_shares_and_a_new_leader_continues_exactly():
    chain = create_chain(global_clip_norm=LIMIT).train_steps(range(20), delay=3)
    shares = [leader._averages.norm_share for leader in chain.leaders]
    assert sum(shares) == pytest.approx(1, abs=0.1) and max(shares) > 9 * min(shares) > 0
    chains = chain, create_chain(global_clip_norm=LIMIT, states=chain.dump_states())
    np.testing.assert_equal(*(item.train_steps(range(20, 26), delay=2).get_parameters() for item in chains))


def test_built_in_model_is_refused():
    with pytest.raises(ConfigError, match=r"global_clip_norm needs model\.factory"):
        create_model(
            ModelSettings(stages=2), TrainingSettings(global_clip_norm=1), PredictorSettings(), SampleDataset()
        )
