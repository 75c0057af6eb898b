"""The result of a run: its evaluation on other shards, and a final checkpoint that another run has left."""

import shutil

import pytest
import soundfile
from msgspec.structs import replace

from kinetic import api
from kinetic.data.datasets import open_dataset
from kinetic.data.encoding import create_converter
from kinetic.data.prepare import PrepareSettings, prepare_shards
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError
from kinetic.job.evaluation import create_initial_parameters, evaluate_model
from kinetic.job.record import create_job
from tests.audio_support import create_tone

VALIDATION_ROWS = "500.wav,low,validation\n2000.wav,high,validation\n"
OTHER_TRAIN_ROWS = "3000.wav,high,train\n800.wav,low,train\n"


def prepare_rows(directory, name, rows, **settings):
    (directory / f"{name}.csv").write_text(f"audio,label,split\n{rows}")
    prepare_shards(directory / f"{name}.csv", directory / name, PrepareSettings(**settings))
    return directory / name


@pytest.fixture
def job(tmp_path):
    for frequency in (400, 500, 800, 2000, 2500, 3000):
        soundfile.write(tmp_path / f"{frequency}.wav", create_tone(frequency, 0.3 + frequency / 10_000), 8000)
    directory = prepare_rows(tmp_path, "trained", f"400.wav,low,train\n2500.wav,high,train\n{VALIDATION_ROWS}")
    return create_job(api.load_config(None, ["model.stages=2", f"data.path={directory}"]), [])


def test_the_same_clips_score_the_same_in_shards_with_another_normalization(job, tmp_path):
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    expected = evaluate_model(job, parameters, None)
    shutil.rmtree(tmp_path / "trained")
    directory = prepare_rows(tmp_path, "other", OTHER_TRAIN_ROWS + VALIDATION_ROWS)
    assert evaluate_model(job, parameters, directory)["loss"] == pytest.approx(expected["loss"], rel=5e-3)


@pytest.mark.parametrize("is_recorded", [True, False])
@pytest.mark.parametrize("unit", ["frames", "clips"])
def test_classes_of_other_shards_are_matched_by_name(job, tmp_path, is_recorded, unit):
    job = create_job(api.load_config(None, [f"data.unit={unit}"], base=job.config), [])
    parameters = create_initial_parameters(job.config, [], job.model_profile)
    expected = evaluate_model(job, parameters, None)
    if is_recorded:
        shutil.rmtree(tmp_path / "trained")
    else:  # as in a checkpoint of release 0.3.0
        job = replace(job, shard_encoding=replace(job.shard_encoding, class_names=None))
    directory = prepare_rows(tmp_path, "other", OTHER_TRAIN_ROWS.replace("low", "bass") + VALIDATION_ROWS)
    assert evaluate_model(job, parameters, directory) == pytest.approx(expected, rel=5e-3)


def test_converted_clips_equal_the_trained_ones_including_their_padding(job, tmp_path):
    directory = prepare_rows(tmp_path, "other", OTHER_TRAIN_ROWS + VALIDATION_ROWS)
    settings = [DataSettings(str(path), unit="clips", bucket_clips=False) for path in (tmp_path / "trained", directory)]
    expected, batch = (
        next(open_dataset(item, seed=0, total_frames=None, epochs=1).iterate_validation()) for item in settings
    )
    assert len(set(batch.lengths)) == 2 and abs(batch.features - expected.features).max() > 1
    assert create_converter(directory, job.shard_encoding)(batch).features == pytest.approx(expected.features, abs=0.01)


@pytest.mark.parametrize(
    ("label", "settings", "expected_text"),
    [
        ("bass", {}, "class_names of .* differ .* 'bass'"),
        ("low", {"sample_rate": 16000}, "sample_rate=16000, but the model was trained with 8000"),
        ("low", {"context_frames": 2}, "context_frames=2, but the model was trained with 5"),
    ],
)
def test_shards_that_cannot_be_converted_are_refused(job, tmp_path, label, settings, expected_text):
    directory = prepare_rows(tmp_path, "other", (OTHER_TRAIN_ROWS + VALIDATION_ROWS).replace("low", label), **settings)
    with pytest.raises(DataError, match=expected_text):
        evaluate_model(job, {}, directory)


def test_new_run_is_refused_beside_the_final_checkpoint_of_a_deleted_one(tmp_path):
    (tmp_path / "checkpoints" / "final").mkdir(parents=True)
    with pytest.raises(ConfigError, match="final belongs to another run"):
        api.train_model(None, tmp_path, overrides=["model.stages=2", "training.total_frames=64"])
    assert [path.name for path in tmp_path.iterdir()] == ["checkpoints"]
