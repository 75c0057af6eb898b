"""A factory that only returns a model of Transformers trains on a cluster, and `from_pretrained` loads the result."""

import os
import signal
from pathlib import Path

import pytest
import torch
import transformers

from kinetic import api
from tests.cluster.support import run_command
from tests.huggingface_support import collate_examples, list_examples

RECIPE = """
from kinetic.data import Corpus
from tests.huggingface_support import collate_examples, create_model, list_examples

def build_model():
    return create_model("whisper")

def build_corpus():
    return Corpus(list_examples("whisper"), list_examples("whisper", 6), collate=collate_examples)
"""


def test_whisper_trains_on_a_cluster_and_is_loaded_by_transformers(create_job, cluster_settings, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
    settings = {"model.factory": "recipe:build_model", "data.factory": "recipe:build_corpus", "model.stages": 2}
    settings |= {"cluster.replicas": 2, "data.microbatch_frames": 40, "training.epochs": 10}
    job = create_job(cluster_settings | settings | {"training.microbatches_per_step": 2}, microbatch_count=None)
    (job.directory / "recipe.py").write_text(RECIPE)
    for name in "abcd":
        job.start_worker(name)
    result = run_command("monitor", job.job_file, "--output", job.run_directory)
    assert result.returncode == 0, result.stderr + job.describe_state()
    job.assert_audit_passes()
    model, report = transformers.AutoModelForSpeechSeq2Seq.from_pretrained(
        job.final_directory, output_loading_info=True
    )
    assert not any(report.values()) and model.proj_out.weight is model.model.decoder.embed_tokens.weight
    with torch.no_grad():
        loss = model(**collate_examples(list_examples("whisper", 6))).loss.item()
    assert loss == pytest.approx(api.evaluate_checkpoint(job.final_directory)["loss"], rel=1e-4)
    assert loss < 3  # The initial loss is log(32) = 3.47.


def test_embedding_trains_tied_across_stages_through_kills(create_job, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=":")
    settings = {"model.factory": "recipe:build_model", "data.factory": "recipe:build_corpus", "cluster.replicas": 1}
    settings |= {"data.microbatch_frames": 12, "training.epochs": 30, "training.microbatches_per_step": 2}
    job = create_job(settings | {"cluster.move_workers": False}, microbatch_count=None)
    recipe = RECIPE.replace('create_model("whisper")', 'create_model("gpt2", tie_word_embeddings=True)')
    (job.directory / "recipe.py").write_text(recipe.replace("whisper", "gpt2"))
    job.block_completion()
    launcher = job.start_training()
    for stage in (0, 2):
        job.wait_for_progress()
        os.kill(job.get_pids(stage)[0], signal.SIGKILL)
    job.allow_completion()
    assert launcher.wait_for_exit() == 0, launcher.read_output()
    job.assert_audit_passes()
    model, report = transformers.AutoModelForCausalLM.from_pretrained(job.final_directory, output_loading_info=True)
    assert not any(report.values()) and model.lm_head.weight is model.transformer.wte.weight
    with torch.no_grad():
        loss = model(**collate_examples(list_examples("gpt2", 6))).loss.item()
    assert loss == pytest.approx(api.evaluate_checkpoint(job.final_directory)["loss"], rel=1e-4)
    assert loss < 2.5
