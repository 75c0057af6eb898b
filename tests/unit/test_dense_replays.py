"""The built-in model's gradient does not depend on what the buffer had room to keep."""

from tests.learning_support import build_model, train_chain
from tests.unit.test_learning_training import run_forward


def test_first_stage_has_the_same_gradient_from_kept_and_from_reread_features():
    chain, sums = train_chain(build_model(2, rule="backprop", wire_dtype="bfloat16"), 0, 0, 1), []
    for is_backlogged in (False, True):
        payload, saved_context = run_forward(chain, range(1), is_backlogged=is_backlogged)
        chain.stages[0].backward(saved_context, run_forward(chain, range(1), 1, payload)[0], accumulate=True)
        sums.append(bytes(chain.stages[0].take_update(is_remote=False)))
    assert sums[0] == sums[1]
