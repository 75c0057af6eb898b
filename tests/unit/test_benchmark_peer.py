import msgspec
import numpy as np
import pytest

from benchmarks.compare import add_references
from benchmarks.report import measure_result
from benchmarks.trial import Result, Trial, compute_step_metrics, open_job, parse_grid
from kinetic.errors import ConfigError


def test_grid_expands_fields_and_job_settings():
    trials = parse_grid("system=delayed seed=5 seed=1,2 training.betas=[0,0.9]")
    assert trials == [Trial("delayed", seed=seed, overrides={"training.betas": [0, 0.9]}) for seed in (1, 2)]
    with pytest.raises(ConfigError, match="typo"):
        parse_grid("system=delayed typo=1")


def test_time_to_loss_interpolates_first_crossing():
    result = Result(Trial("pipeline"), curve=[(1.0, 3.0), (3.0, 1.0), (4.0, 2.5)])
    assert [result.compute_time_to_loss(loss) for loss in (4.0, 2.0, 0.5)] == [1.0, 2.0, float("inf")]


def test_pooled_capacity_counts_the_spare_and_the_slow_machine():
    lagged = Trial("synthetic", stages=4, spares=1, lag="slow_stage")
    (_, reference), _ = add_references([("slow", lagged)])
    results = [Result(reference, duration_s=10, frame_count=400, curve=[(10, 1.0)])]
    results.append(msgspec.structs.replace(results[0], trial=lagged, duration_s=20, curve=[(20, 1.0)]))
    figures = measure_result(results[1], results, target_loss=1.0)
    assert (figures["ratio"], figures["pooled"]) == (2, pytest.approx(20 / 42.5))


def test_repeated_steps_count_towards_the_stall_and_not_the_gap():
    times = [(1, 0.0), (2, 1.0), (3, 2.0), (2, 5.0), (3, 6.0), (4, 7.0), (5, 99.0)]
    steps = np.array([(0, *item) for item in times], [("stage", int), ("step", int), ("time", float)])
    assert compute_step_metrics(steps) == {"step_ms": 1000, "slowest_ms": 5000, "stall_s": 5, "gap_s": 3}


def test_peer_model_has_same_loss_as_kinetic_model():
    torch = pytest.importorskip("torch")
    from benchmarks.torch_model import Block

    model, dataset, _ = open_job(Trial("pipeline", stages=3, width=16))
    blocks, batch = [Block(model, stage) for stage in range(3)], dataset.read_microbatches(range(2))
    logits = torch.nn.Sequential(*blocks)(torch.tensor(batch.features))
    loss = torch.nn.functional.cross_entropy(logits, torch.tensor(batch.labels).long()).item()
    parameters = {name: value for block in blocks for name, value in block.copy_parameters().items()}
    assert loss == pytest.approx(model.evaluate(parameters, [batch])["loss"], rel=1e-5)
