import subprocess
import sys

import numpy as np
import pytest

from kinetic.data import teacher
from kinetic.data.datasets import open_dataset
from kinetic.data.settings import DataSettings
from kinetic.data.shuffle import Permutation
from kinetic.errors import ConfigError


def open_generator(seed=0, total_frames=None, epochs=None, **settings):
    return open_dataset(DataSettings(**settings), seed=seed, total_frames=total_frames, epochs=epochs)


def collect_rows(batches):
    return {row.tobytes() for batch in batches for row in batch.features}


@pytest.mark.parametrize(("name", "feature_count"), [("spectra", 64), ("teacher", 16)])
def test_rows_of_an_id_do_not_depend_on_the_range_or_the_job_length(name, feature_count):
    whole = open_generator(total_frames=2_000_000_000, generator=name).read_microbatches(range(5, 21))
    parts = [open_generator(generator=name).read_microbatches(range(index, index + 1)) for index in range(5, 21)]
    assert (whole.features.shape, whole.features.dtype, whole.labels.dtype) == (
        (1024, feature_count),
        np.float32,
        np.int32,
    )
    assert np.array_equal(whole.features, np.concatenate([part.features for part in parts]))
    assert np.array_equal(whole.labels, np.concatenate([part.labels for part in parts]))


@pytest.mark.parametrize("name", ["spectra", "teacher"])
def test_frames_do_not_repeat_and_are_disjoint_from_the_held_out_frames(name):
    dataset = open_generator(total_frames=2_000_000_000, generator=name)
    starts = [0, *(1 << bits for bits in range(8, 25)), dataset.microbatch_count - 100]
    rows = collect_rows(dataset.read_microbatches(range(start, start + 100)) for start in starts)
    assert len(rows) == len(starts) * 6400
    assert rows.isdisjoint(collect_rows(dataset.iterate_validation()))


def test_seed_changes_the_training_frames_but_not_the_held_out_frames():
    first, second = open_generator(seed=1), open_generator(seed=2)
    assert collect_rows([first.read_microbatches(range(9))]).isdisjoint(
        collect_rows([second.read_microbatches(range(9))])
    )
    assert collect_rows(first.iterate_validation(5000)) == collect_rows(second.iterate_validation(5000))
    assert len(collect_rows(first.iterate_validation(5000))) == 5000
    assert second.fingerprint != first.fingerprint == open_generator(seed=1, total_frames=64).fingerprint


def test_labels_depend_on_the_features_and_cover_every_class():
    dataset = open_generator()
    train, held_out = dataset.read_microbatches(range(300)), next(dataset.iterate_validation(500))
    scores = held_out.features @ train.features.T - 0.5 * np.square(train.features).sum(axis=1)
    assert set(train.labels) == set(range(dataset.class_count))
    assert 0.12 < (train.labels[scores.argmax(axis=1)] == held_out.labels).mean() < 0.7


def test_the_teacher_computes_the_same_labels_in_float64(monkeypatch):
    dataset = open_generator(generator="teacher")
    labels, layers = dataset.read_microbatches(range(500)).labels, teacher._build_layers(dataset.class_count)
    monkeypatch.setattr(teacher, "_build_layers", lambda _: [layer.astype(np.float64) for layer in layers])
    assert np.array_equal(dataset.read_microbatches(range(500)).labels, labels)
    assert len(set(labels)) > 25 and dataset.fingerprint != open_generator().fingerprint


@pytest.mark.parametrize("frame_count", [0, 1, 50_001])
def test_the_teacher_kernels_match_numpy(frame_count):
    batch = teacher.generate_frames(10**11, 10**11 + frame_count, 30)
    hidden, (*layers, output_layer) = 1024 * batch.features.astype(np.float64), teacher._build_layers(30)
    for layer in layers:
        hidden = np.rint(1024 * np.tanh(np.trunc(hidden @ layer).clip(-4096, 4096) / 1024))
    assert np.array_equal(batch.labels, (hidden @ output_layer).argmax(axis=1))


def test_job_length_is_rounded_up_to_whole_microbatches():
    assert open_generator().microbatch_count == 62_500
    assert open_generator(total_frames=65).microbatch_count == 2


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"total_frames": 5, "epochs": 1}, "not both"),
        ({"epochs": 2}, "epochs needs data.path"),
        ({"total_frames": 0}, "total_frames is 0"),
        ({"total_frames": 10**12}, "the generator has"),
        ({"unit": "clips"}, "has no clips"),
        ({"class_count": 7}, "has 30 classes"),
    ],
)
def test_invalid_generator_settings_are_rejected(arguments, message):
    with pytest.raises(ConfigError, match=message):
        open_generator(**arguments)


@pytest.mark.parametrize("size", [*range(1, 20), 255, 256, 257, 100_003])
def test_permutation_maps_every_index_once(size):
    assert np.array_equal(np.sort(Permutation(size, 3).map_range(0, size)), np.arange(size))


def test_consecutive_indices_are_spread_over_the_whole_range():
    indices = Permutation(1_000_000, 3).map_range(5000, 9000)
    assert np.bincount(indices // 100_000).min() > 280
    assert abs(np.corrcoef(indices[1:], indices[:-1])[0, 1]) < 0.1


def test_workers_import_no_audio_library():
    code = "import sys, kinetic.data.datasets; print({'av', 'soxr', 'rich', 'torch'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
