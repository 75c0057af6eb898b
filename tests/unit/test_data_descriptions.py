"""An exception of a stage names the examples of its batch, also before and after training."""

import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.data.descriptions import describe_batch
from kinetic.errors import ConfigError
from kinetic.interfaces import Batch
from kinetic.job.evaluation import create_initial_parameters, evaluate_model
from kinetic.job.record import create_job

torch = pytest.importorskip("torch")


class Classifier(torch.nn.Conv1d):
    def forward(self, values):
        return super().forward(values.transpose(1, 2)).mean(2)


def build_model():
    return pytest.importorskip("kinetic.pytorch").Pipeline(
        [torch.nn.Linear(4, 4), Classifier(4, 2, 5)], pass_lengths=False
    )


def build_corpus(short_split):
    splits = {name: [(np.ones((30, 4), "f"), 0), (np.ones((20, 4), "f"), 1)] for name in ("train", "validation")}
    splits[short_split][1] = np.ones((3, 4), "f"), 1
    return Corpus(**splits)


@pytest.mark.parametrize("split", ["train", "validation"])
def test_exception_of_a_dry_run_or_an_evaluation_names_the_example(split, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    settings = [f"model.factory={__name__}:build_model", f"data.factory={__name__}:build_corpus"]
    with pytest.raises(ConfigError, match=rf"(?s)stage 1.*Kernel size.*{split}\[1\] \(length 3\)"):
        job = create_job(load_config(None, [*settings, f"data.arguments.short_split={split}"]), [])
        evaluate_model(job, create_initial_parameters(job.config, [], job.model_profile), None)


def test_large_batch_is_described_by_its_shortest_and_longest_examples():
    lengths = np.roll(np.arange(1, 101), 50)
    text = describe_batch(Batch(np.ones((100, 100, 2)), np.ones(100), lengths, names=[f"clip {i}" for i in range(100)]))
    assert "(100, 100, 2)" in text and text.count("length") == 32
    assert ": clip 50 (length 1), " in text and text.endswith("clip 49 (length 100) and 68 more")
