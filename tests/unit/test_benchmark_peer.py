import pytest

from benchmarks.trial import Result, Trial, open_job, parse_grid
from kinetic.errors import ConfigError


def test_grid_expands_fields_and_job_settings():
    trials = parse_grid("system=delayed seed=5 seed=1,2 training.betas=[0,0.9]")
    assert trials == [Trial("delayed", seed=seed, overrides={"training.betas": [0, 0.9]}) for seed in (1, 2)]
    with pytest.raises(ConfigError, match="typo"):
        parse_grid("system=delayed typo=1")


def test_time_to_loss_interpolates_first_crossing():
    result = Result(Trial("pipeline"), curve=[(1.0, 3.0), (3.0, 1.0), (4.0, 2.5)])
    assert [result.compute_time_to_loss(loss) for loss in (4.0, 2.0, 0.5)] == [1.0, 2.0, float("inf")]


def test_peer_model_has_same_loss_as_kinetic_model():
    torch = pytest.importorskip("torch")
    from benchmarks.torch_model import Block

    model, dataset, _ = open_job(Trial("pipeline", stages=3, width=16))
    blocks, batch = [Block(model, stage) for stage in range(3)], dataset.read_microbatches(range(2))
    logits = torch.nn.Sequential(*blocks)(torch.tensor(batch.features))
    loss = torch.nn.functional.cross_entropy(logits, torch.tensor(batch.labels).long()).item()
    parameters = {name: value for block in blocks for name, value in block.copy_parameters().items()}
    assert loss == pytest.approx(model.evaluate(parameters, [batch])["loss"], rel=1e-5)
