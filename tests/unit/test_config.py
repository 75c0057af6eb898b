from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import save_file

from kinetic.config import JobConfig, list_differences, load_config, parse_size
from kinetic.errors import ConfigError, KineticError
from kinetic.job.evaluation import create_initial_parameters
from kinetic.job.record import create_job, require_compatible
from kinetic.job.registration import join_job, resolve_job
from kinetic.storage.embedded_store import open_embedded_store

JOB_TEXT = '[model]\nstages = 3\n[data]\npath = "frames"\n[training]\nlearning_rate = 1e-3 # é\n'


@pytest.fixture
def job_file(tmp_path):
    (tmp_path / "job.toml").write_text(JOB_TEXT, encoding="utf-8")
    return tmp_path / "job.toml"


def test_job_file_sets_only_the_named_settings(job_file):
    config = load_config(job_file)
    assert list(list_differences(JobConfig(), config)) == ["model.stages", "training.learning_rate"]
    assert (config.model.stages, config.training.learning_rate) == (3, 1e-3)


def test_byte_order_mark_and_crlf_give_the_same_settings(job_file):
    expected = load_config(job_file)
    job_file.write_text(JOB_TEXT, encoding="utf-8-sig", newline="\r\n")
    assert load_config(job_file) == expected


def test_relative_path_starts_at_the_job_file_or_for_an_override_at_the_working_directory(job_file):
    assert load_config(job_file).data.path == str(job_file.parent / "frames")
    assert load_config(job_file, ["data.path=2024"]).data.path == str(Path.cwd() / "2024")


def test_overrides_are_typed_and_the_last_one_wins(job_file):
    overrides = ["training.rule=backprop", "training.seed=1", "training.seed = 2_000", "training.betas=[0.5, 0.75]"]
    config = load_config(job_file, [*overrides, "limits.buffer_bytes=2GiB", "model.stages=none"])
    assert (config.training.rule, config.training.seed, config.training.betas) == ("backprop", 2000, (0.5, 0.75))
    assert (config.limits.buffer_bytes, config.model.stages) == ("2GiB", None)


def test_overrides_apply_on_top_of_a_base(job_file):
    base = load_config(job_file)
    assert list(list_differences(base, load_config(None, ["training.seed=5"], base=base))) == ["training.seed"]


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("model.stage=3", "unknown field `stage`.*did you mean model.stages"),
        ("modle.stages=3", r"unknown field `modle`.*did you mean \[model\]"),
        ("model.learning_rate=0.1", "did you mean training.learning_rate"),
        ("training.weight-decay=0.1", "did you mean training.weight_decay"),
        ("training.lr=0.1", "expected one of total_frames, .*learning_rate"),
        ("training.total_frames=1e6", "training.total_frames is 1000000.0; expected `int`$"),
        ("training.clip_ratio=inf", "training.clip_ratio is inf; expected a finite number"),
        ("model.arguments.limits=[0, -inf]", "model.arguments.limits.1 is -inf"),
        ("data.arguments.since=2024-01-31", 'expected a string, such as "2024-01-31"'),
        ("model.stages=0", "model.stages"),
        ("model.stages=true", "model.stages"),
        ("model.width=2.5", "model.width"),
        ("training.learning_rate=nan", "training.learning_rate"),
        ("training.rule=sgd", "training.rule"),
        ("stages=3", "expected table.key=value"),
        ("model.stages", "expected table.key=value"),
        ("model.stages.count=3", "stages is not a table"),
    ],
)
def test_bad_override_is_named(job_file, override, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        load_config(job_file, [override])


@pytest.mark.parametrize("data", [b"[model\n", b"[model]\nstages = 1\nstages = 2\n", JOB_TEXT.encode("utf-16"), None])
def test_unreadable_job_file_is_named(tmp_path, data):
    if data:
        (tmp_path / "job.toml").write_bytes(data)
    with pytest.raises(ConfigError, match=r"cannot read the job file .*job\.toml"):
        load_config(tmp_path / "job.toml")


def test_empty_job_file_is_refused_instead_of_running_the_demo(job_file):
    job_file.write_text("\n")
    with pytest.raises(ConfigError, match="has no settings"):
        load_config(job_file)


@pytest.mark.parametrize(
    ("size", "expected"), [(5, 5), ("7B", 7), ("1GiB", 2**30), ("1.5 mib", 3 * 2**19), ("2GB", 2 * 10**9)]
)
def test_size_is_parsed(size, expected):
    assert parse_size("limit", size) == expected


@pytest.mark.parametrize("size", ["", "0MiB", "-1MiB", "1,5GiB", "1 gigabyte", "12"])
def test_bad_size_is_named(size):
    with pytest.raises(ConfigError, match="limit is"):
        parse_size("limit", size)


@pytest.mark.parametrize(
    ("overrides", "expected_text"),
    [
        (["limits.max_staleness_steps=1"], "too small to make progress"),
        (["limits.buffer_bytes=1000"], "too small to make progress"),
        (["cluster.durable_copies=3"], "exceeds the job's 2 workers"),
        (["cluster.batch_microbatches=3", "training.microbatches_per_step=8"], "must be a multiple"),
        (["model.stages=64", "cluster.replicas=256"], "the limit is 4096"),
        (["training.total_frames=200_000_000_000", "data.microbatch_frames=1"], "the limit is 2"),
    ],
)
def test_job_that_cannot_run_is_refused(overrides, expected_text):
    with pytest.raises(ConfigError, match=expected_text):
        create_job(load_config(None, ["model.stages=2", *overrides]), [])


@pytest.mark.parametrize("is_restore", [False, True])
@pytest.mark.parametrize("override", ["model.width=8", "predictor.hidden_width=8"])
def test_setting_that_changes_a_saved_shape_is_refused(override, is_restore):
    previous, job = (create_job(load_config(None, ["model.stages=2", *extra]), []) for extra in ([], [override]))
    with pytest.raises(ConfigError, match=override.partition("=")[0]):
        require_compatible(previous, job, is_restore=is_restore)


def test_override_of_the_length_replaces_its_alternative():
    base = load_config(None, ["training.epochs=5"])
    training = load_config(None, ["training.total_frames=100"], base=base).training
    assert (training.epochs, training.total_frames) == (None, 100)
    assert load_config(None, ["training.total_frames=none"], base=base) == base


@pytest.mark.parametrize(
    ("override", "expected_text"),
    [
        ("model.threads=2", "model.threads=2 needs model.factory"),
        ("model.device=cuda", "model.device='cuda' needs model.factory"),
        ("model.arguments.width=8", "model.arguments needs model.factory"),
        ("model.initial_weights={}", "is the directory .* expected its model.safetensors"),
        ("model.initial_weights={}/absent", "Cannot read model.initial_weights"),
        ("model.initial_weights={}/other.safetensors", "tensor"),
    ],
)
def test_new_job_refuses_what_the_built_in_model_cannot_use(tmp_path, override, expected_text):
    save_file({"input": np.zeros(3, np.float32)}, tmp_path / "other.safetensors")
    with pytest.raises(KineticError, match=expected_text):
        resolve_job(load_config(None, ["model.stages=2", override.format(tmp_path)]), [], None, None)


def test_initial_weights_can_neither_be_added_to_a_run_nor_be_left_out_by_one_machine(tmp_path):
    plain = load_config(None, ["model.stages=2"])
    job, pretrained = create_job(plain, []), load_config(None, [f"model.initial_weights={tmp_path}/file"], base=plain)
    save_file(create_initial_parameters(job.config, [], job.model_profile), tmp_path / "file")
    with pytest.raises(ConfigError, match="this run was started without it"):
        resolve_job(pretrained, [], job, None)
    store = open_embedded_store(tmp_path / "store")
    join_job(store, pretrained, [], None, [])
    with pytest.raises(ConfigError, match=r"model\.initial_weights is missing"):
        join_job(store, plain, [], None, [])


def test_invalid_choice_lists_the_valid_ones():
    with pytest.raises(ConfigError, match="expected one of 'leader', 'tree'"):
        load_config(None, ["cluster.reduction=sharded"])


def test_the_error_for_removed_settings_says_to_delete_each():
    with pytest.raises(ConfigError, match=r"delete limits\.backlog_seconds, predictor\.kind, which this release"):
        load_config(None, ["limits.backlog_seconds=5", "predictor.kind=head"])


def test_syntax_error_shows_the_invisible_characters_of_its_line(tmp_path):
    (tmp_path / "job.toml").write_text("[model]\nstages =\u00a02\n", "utf-8")
    with pytest.raises(ConfigError, match=r"line 2.* in 'stages =\\xa02'"):
        load_config(tmp_path / "job.toml")
