"""The built-in model's default rates at a large width."""

from benchmarks.quality.harness import Chain
from benchmarks.quality.tasks import open_task
from kinetic.backends.models import create_model
from kinetic.learning.settings import ModelSettings, PredictorSettings, TrainingSettings


def measure_loss(rule, delay_steps):
    """Return the held-out loss soon after the warm-up of a short job."""
    dataset, training = open_task("teacher", None, 0, 128, 300), TrainingSettings(rule=rule, optimizer="soap")
    model = create_model(ModelSettings(stages=2, width=768), training, PredictorSettings(), dataset)
    chain = Chain(model, 150, lambda stage, step: delay_steps, None, microbatch_count=2, stale_count=bool(delay_steps))
    for _ in range(20):
        chain.run_step()
    return model.evaluate(chain.get_parameters(), dataset.iterate_validation(512))["loss"]


def test_wide_model_is_as_stable_as_under_backpropagation():
    assert measure_loss("synthetic", 2) < 1.15 * measure_loss("backprop", 0)
