"""With `ctc_loss_reduction="sum"`, neither the update nor the reported loss depends on the microbatch size."""

from functools import partial

import pytest
import torch

from tests.huggingface_support import create_model
from tests.pytorch_support import convert_to_tensors
from tests.unit.test_huggingface_models import STEP_MICROBATCHES, compute_plain_loss, create_chain

__all__ = ["create_chain"]

create_summing_model = partial(create_model, "wav2vec2", ctc_loss_reduction="sum")


def test_step_has_the_gradient_of_the_sum_and_reports_the_loss_per_clip(create_chain):
    chain, model = create_chain("wav2vec2", create_summing_model), create_summing_model()
    model.load_state_dict(initial := convert_to_tensors(chain.get_parameters()))
    batches = list(chain.dataset.iterate_validation(None))
    expected_loss = sum(compute_plain_loss(model.eval(), item).item() for item in batches)
    assert chain.evaluate_model()["loss"] == pytest.approx(expected_loss / sum(len(item.labels) for item in batches))

    for index in range(STEP_MICROBATCHES):
        chain.run_backward(*chain.run_forward(index))
    chain.apply_update(0)
    batches = [chain.dataset.read_microbatches(range(index, index + 1)) for index in range(STEP_MICROBATCHES)]
    (loss := sum(compute_plain_loss(model.train(), item) for item in batches)).backward()
    clip_count = sum(len(item.labels) for item in batches)
    assert chain.leaders[-1].get_metrics()["loss"] == pytest.approx(loss.item() / clip_count, rel=1e-4)
    actual = convert_to_tensors(chain.get_parameters())
    for name, parameter in model.named_parameters():
        expected = torch.zeros_like(parameter) if parameter.grad is None else parameter.grad
        torch.testing.assert_close(initial[name] - actual[name], expected, rtol=2e-3, atol=2e-2, msg=name)
