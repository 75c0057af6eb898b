"""The drift monitor, on scripted signals and on a chain whose labels stop being learnable."""

import numpy as np
import pytest

from kinetic.interfaces import Batch
from kinetic.learning.drift import CHECK_STEPS, DAMPING_MIN, PAUSE_COUNT_MAX, DriftMonitor, DriftState
from tests.learning_support import ToyDataset, build_model, train_chain

ROW_COUNT, DELAY_STEPS = 128, 100


class Script:
    def __init__(self, is_enabled=True):
        self.monitor, self.step = DriftMonitor(7, DriftState(), 1e-3, is_enabled=is_enabled), 0
        self.generator = np.random.default_rng(0)

    def run_steps(self, step_count, loss=1.0, noise=0.05, agreement=0.5, scale=1.0, bias_ratio=0.1):
        """Stop early at a pause. Return the lowest damping."""
        lowest = 1.0
        for _ in range(step_count):
            self.step += 1
            self.monitor.observe_update(scale, ROW_COUNT, self.step)
            if self.step > DELAY_STEPS:
                self.monitor.observe_loss(loss + noise * self.generator.normal(), agreement, ROW_COUNT, ROW_COUNT)
            if self.step % CHECK_STEPS == 0:
                self.monitor.check_signals(bias_ratio, DELAY_STEPS, ROW_COUNT, self.step)
            lowest = min(lowest, self.monitor.state.damping)
            if self.monitor.get_pause_reason():
                break
        return lowest


@pytest.mark.parametrize("noise", [0.01, 1.0])
def test_a_noisy_constant_loss_is_never_reported(noise):
    assert Script().run_steps(20000, noise=noise) == 1


@pytest.mark.parametrize(
    ("signal", "text"),
    [
        ({"loss": 1.18}, "real loss"),
        ({"agreement": -0.5}, "opposes"),
        ({"scale": 10.0}, "activation scale"),
        ({"bias_ratio": 5.0}, "the bias is"),
    ],
)
def test_each_signal_damps_first_and_the_rate_recovers(signal, text):
    script = Script()
    script.run_steps(3000)
    assert script.run_steps(150, **signal) == 0.5
    assert text in script.monitor.get_warning()
    assert script.monitor.get_pause_reason() is None
    script.run_steps(3000)
    assert (script.monitor.state.damping, script.monitor.get_warning()) == (1, None)


def test_persistent_drift_pauses_until_feedback_arrives_and_finally_until_the_rate_changes():
    script = Script()
    script.run_steps(3000)
    for pause_count in range(1, PAUSE_COUNT_MAX + 1):
        assert script.run_steps(2000, loss=3.0) == DAMPING_MIN
        assert "stage 7: the real loss is" in script.monitor.get_pause_reason()
        script.monitor.observe_loss(3.0, 0.5, script.monitor.state.outstanding_rows / 2, ROW_COUNT)
        assert (script.monitor.get_pause_reason() is not None) == (pause_count == PAUSE_COUNT_MAX)
    assert "learning_rate below 0.001" in script.monitor.get_pause_reason()
    assert DriftMonitor(7, script.monitor.state, 1e-3, is_enabled=True).get_pause_reason()
    script.monitor = DriftMonitor(7, script.monitor.state, 5e-4, is_enabled=True)
    assert script.run_steps(1000, loss=3.0) == 1


@pytest.mark.parametrize("losses", [[1.2] * 30, np.linspace(2.5, 1.0, 30)], ids=["moderate", "falling"])
def test_a_moderate_or_falling_excess_of_the_loss_damps_without_pausing(losses):
    script = Script()
    script.run_steps(3000)
    assert min(script.run_steps(100, loss=loss) for loss in losses) == DAMPING_MIN
    assert script.monitor.state.pause_count == 0


def test_a_disabled_monitor_never_damps():
    script = Script(is_enabled=False)
    script.run_steps(1000)
    assert script.run_steps(2000, loss=5.0) == 1


def test_a_chain_pauses_when_its_loss_rises_and_the_pause_is_saved():
    class CorruptedDataset(ToyDataset):
        def read_microbatches(self, ids):
            batch = super().read_microbatches(ids)
            return batch if ids.start < 600 else Batch(batch.features, batch.labels[::-1].copy())

    chain = train_chain(build_model(2, CorruptedDataset(), learning_rate=5e-3), 600, 20, 10**5)
    assert chain.optimizers[0].get_metrics()["damping"] == 1
    while chain.optimizers[0].get_pause_reason() is None and chain.step < 4000:
        chain.run_step()
    reason = chain.optimizers[0].get_pause_reason()
    assert "stage 0: the real loss is" in reason
    assert "stage 1: the real loss is" in chain.optimizers[1].get_warning()
    assert chain.optimizers[1].get_pause_reason() is None
    assert chain.model.create_optimizer(0, chain.optimizers[0].dump_state()).get_pause_reason() == reason
