"""Trial steps must not corrupt what a step hook keeps outside its optimizer (bugs 1500 and 1501)."""

import pytest
import torch
from torch import nn

from kinetic.pytorch import Pipeline
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, create_model
from tests.unit.test_edited_schedulers import create_hooked_model
from tests.unit.test_pytorch_recipes import reopen_model


def rebind_average(state, weights):
    state["average"] = 0.9 * state.get("average", weights) + 0.1 * weights


# The state in a new process, and its update.
SHARED_STATES = {
    "new_tensor": (dict, rebind_average),
    "first_weights": (dict, lambda state, weights: state.setdefault("first", weights.clone())),
    "in_place": (lambda: {"sum": torch.zeros(())}, lambda state, weights: state["sum"].data.add_(weights.sum())),
    "counter": (lambda: {"count": 0}, lambda state, _: state.update(count=state["count"] + 1)),
    "history": (lambda: {"norms": []}, lambda state, weights: state["norms"].append(float(weights.norm()))),
}


@pytest.mark.parametrize("name", SHARED_STATES)
def test_new_leader_with_another_start_time_keeps_the_shared_state_of_a_hook(name):
    def apply_hook(parameters, _values):
        update_state(state, parameters[0].detach())

    create_state, update_state = SHARED_STATES[name]
    state = create_state()
    model = create_hooked_model(settings := {"start_time": 1.0}, torch.optim.SGD, apply_hook)
    state, settings["start_time"] = create_state(), 2.0
    reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None)
    assert repr(state) == repr(create_state())


def create_saving_model(directory):
    """Its hook saves the weights at every tenth step."""

    def create_optimizer(parameters, learning_rate):
        def save_weights(*_):
            counts["step"] += 1
            if counts["step"] % 10 == 0:
                torch.save(dict(parameters), directory / "weights.pt")

        optimizer, counts = torch.optim.SGD(parameters.values(), learning_rate), {"step": 0}
        optimizer.register_step_post_hook(save_weights)
        return optimizer

    return create_model(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer))


def test_resume_keeps_the_file_that_a_hook_has_saved(tmp_path):
    model = create_saving_model(tmp_path)
    (tmp_path / "weights.pt").write_bytes(b"trained")
    reopen_model(model, model.profile, is_validated=False)
    assert (tmp_path / "weights.pt").read_bytes() == b"trained"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1501: a new job's trial steps run a later action")
def test_checks_of_a_new_job_do_not_run_the_later_action_of_a_hook(tmp_path):
    create_saving_model(tmp_path)
    assert not (tmp_path / "weights.pt").exists()


def create_pruned_model(settings, log_step):
    """Each call of its factory draws other masks, which are saved. `log_step` gets a counter and `settings`."""

    def create_optimizer(parameters, learning_rate, stateful):
        def apply_masks(*_):
            for name, parameter in parameters.items():
                parameter.data.mul_(masks[name])
            log_step(counts, values)

        stateful["masks"] = masks = {name: torch.rand_like(item) > 0.5 for name, item in parameters.items()}
        optimizer, counts, values = torch.optim.SGD(parameters.values(), learning_rate), {"step": 0}, dict(settings)
        optimizer.register_step_post_hook(apply_masks)
        return optimizer

    return create_model(lambda: Pipeline([nn.Linear(FEATURE_COUNT, CLASS_COUNT)], create_optimizer=create_optimizer))


def test_unsaved_counter_without_an_effect_is_accepted_beside_drawn_masks():
    """Bug 1561."""
    model = create_pruned_model({}, lambda counts, _: counts.update(step=counts["step"] + 1))
    assert model.create_optimizer(0, None) is not None


def test_new_leader_with_another_start_time_accepts_a_hook_with_drawn_masks():
    """Bug 1562."""
    model = create_pruned_model(settings := {"start_time": 1.0}, lambda *_: None)
    settings["start_time"] = 2.0
    assert reopen_model(model, model.profile, is_validated=True).create_optimizer(0, None) is not None
