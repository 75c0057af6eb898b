"""The first stage reads a batch before its forward pass."""

from tests.pytorch_support import Chain
from tests.unit.test_pytorch_training import split_mlp


def test_forward_pass_uses_an_early_read_only_while_its_handle_exists():
    reads = []
    chain = Chain(split_mlp(), transform=lambda batch: reads.append(None) or batch)
    stage = chain.stages[0]

    def run_forward():
        reads.clear()
        return stage.forward(chain.weights[0], range(3, 4), b"", accumulate=False, is_backlogged=False)[0], len(reads)

    expected_output, _ = run_forward()
    handles = [stage.read_examples(range(index, index + 1)) for index in (3, 4)]
    assert run_forward() == (expected_output, 0)
    handles.append(stage.read_examples(range(3, 4)))
    handles.clear()
    assert run_forward() == (expected_output, 1)
