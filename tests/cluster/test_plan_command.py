"""`kinetic plan` with real measurements. `benchmarks.plan_accuracy` covers the built-in model."""

import json

from tests.cluster.support import run_command

MODEL = """
from torch import nn

def build_model(feature_count, class_count):
    return nn.Sequential(nn.Linear(feature_count, 16), nn.Tanh(), nn.Linear(16, 16), nn.Linear(16, class_count))
"""


def test_plan_splits_and_measures_a_pytorch_model(tmp_path):
    (tmp_path / "planned_model.py").write_text(MODEL)
    (tmp_path / "job.toml").write_text('model.factory = "planned_model:build_model"')
    result = run_command("plan", tmp_path / "job.toml", "--machines=4", "--json")
    assert result.returncode == 0, result.stderr
    plan = json.loads(result.stdout)
    assert (plan["settings"]["model.stages"], plan["settings"]["cluster.replicas"]) == (2, 2)
    first, last = (stage["cost"] for stage in plan["stages"])
    assert (
        first["output_bytes"] == last["input_bytes"] > 0 and first["backward_seconds"] > last["backward_seconds"] == 0
    )
    assert plan["stages"][1]["first_layer"] in (2, 3) and plan["frames_per_second"] > 0 < plan["handling_seconds"]
