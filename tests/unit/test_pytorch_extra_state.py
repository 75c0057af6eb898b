"""Layers with `get_extra_state`."""

import io
import os
import subprocess
import sys
from collections import Counter

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

from kinetic.errors import ConfigError
from tests.pytorch_support import CLASS_COUNT, FEATURE_COUNT, Chain, convert_to_tensors, create_model

OBJECT_STATE = {"scale": 2.0, "names": {"a", "b", "c", "d"}, "counts": Counter("aab"), "rows": (torch.ones(2), None)}


class ScaledLinear(nn.Linear):
    def __init__(self, state):
        super().__init__(FEATURE_COUNT, CLASS_COUNT)
        self.state = state

    def forward(self, features):
        return super().forward(features) * (self.state["scale"] if isinstance(self.state, dict) else self.state)

    def get_extra_state(self):
        return self.state

    def set_extra_state(self, state):
        self.state = state


def create_chain(state, **options):
    return Chain(lambda: [ScaledLinear(state), nn.Linear(CLASS_COUNT, CLASS_COUNT)], rule="backprop", **options)


@pytest.mark.parametrize(
    ("state", "other_state"), [(OBJECT_STATE, OBJECT_STATE | {"scale": 3.0}), (torch.tensor(2.0), torch.tensor(3.0))]
)
def test_the_saved_extra_state_replaces_that_of_the_factory(state, other_state, tmp_path):
    chain = create_chain(state).train_steps(range(3))
    save_file(convert_to_tensors(chain.get_parameters()), path := tmp_path / "model.safetensors")
    initialized = create_chain(other_state, model={"initial_weights": str(path)})
    assert initialized.evaluate_model() == chain.evaluate_model()
    restored = create_chain(other_state, states=chain.dump_states()).train_steps([3, 4])
    torch.testing.assert_close(restored.get_parameters(), chain.train_steps([3, 4]).get_parameters(), rtol=0, atol=0)
    assert restored.evaluate_model() == chain.evaluate_model()


def test_a_checkpoint_loads_into_the_plain_model():
    state = convert_to_tensors(create_chain(OBJECT_STATE).train_steps([0]).get_parameters())
    state["0._extra_state"] = torch.load(io.BytesIO(state["0._extra_state"].numpy()))
    model = nn.Sequential(ScaledLinear(None), nn.Linear(CLASS_COUNT, CLASS_COUNT))
    model.load_state_dict(state)
    assert model[0].state | {"rows": None} == OBJECT_STATE | {"rows": None} and type(model[0].state["names"]) is set


def test_initial_weights_may_omit_the_extra_state(tmp_path):
    chain = create_chain(OBJECT_STATE).train_steps([0])
    tensors = {name: item for name, item in convert_to_tensors(chain.get_parameters()).items() if "extra" not in name}
    save_file(tensors, path := tmp_path / "model.safetensors")
    assert create_chain(OBJECT_STATE, model={"initial_weights": str(path)}).evaluate_model() == chain.evaluate_model()


def test_every_process_saves_the_same_bytes():
    source = f"from {__name__} import *; print(create_chain(OBJECT_STATE).get_parameters()['0._extra_state'].tolist())"
    environments = (os.environ | {"PYTHONHASHSEED": seed} for seed in "12")
    assert len({subprocess.check_output([sys.executable, "-c", source], env=item) for item in environments}) == 1


@pytest.mark.parametrize("value", [lambda: 0, range(3)])
def test_an_object_that_needs_pickle_is_refused(value):
    with pytest.raises(ConfigError, match=r"layer '0' returns a dict that .*weights_only=True"):
        create_chain({"scale": 1.0, "value": value})


def test_an_extra_state_that_forward_changes_is_refused():
    def build_stages():
        layer = ScaledLinear({"scale": 1.0, "pass_count": 0})
        layer.register_forward_hook(lambda *_: layer.state.update(pass_count=layer.state["pass_count"] + 1))
        return [layer]

    with pytest.raises(ConfigError, match=r"another value after a pass.*in a buffer"):
        create_model(build_stages)


def test_an_extra_state_that_is_a_buffer_may_change():
    class CountingLinear(ScaledLinear):
        def __init__(self):
            nn.Linear.__init__(self, FEATURE_COUNT, CLASS_COUNT)
            self.register_buffer("state", torch.tensor(1.0))

        def forward(self, features):
            self.state += 1
            return nn.Linear.forward(self, features)

    chain = Chain(lambda: [CountingLinear()], rule="backprop")
    assert chain.train_steps(range(3)).get_parameters()["0._extra_state"] == 4
