"""The data contract: an example depends on its index, the epoch and the seed, and files stay unchanged during a job.

Each program is read by a first-stage worker and by a plain `DataLoader`. It gives PyTorch's result, is refused with the
remedy, or breaks the contract where the sample does not look, and then goes as wrong as in plain PyTorch.
"""

import math
import random
import sqlite3
import sys
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import pytest

from kinetic.config import load_config
from kinetic.data import Corpus
from kinetic.errors import ConfigError, KineticError
from kinetic.job.record import create_job, open_job_dataset, verify_data, verify_worker_data
from kinetic.job.user_modules import activate_import_paths

torch = pytest.importorskip("torch")

EPOCH_COUNT = 8
SMALL_COUNT, LARGE_COUNT = 40, 400  # in microbatches of 2, the sample covers all of the first and 256 of the second
UNSAMPLED_INDEX = 12  # of the large corpus
COPY_REMEDY = r"could not be repeated.* Copy a stored array before augmenting it in place, and draw random numbers from"
EPOCH_REMEDY = "derive all state from the epoch alone"
EDIT_REMEDY = "returned other examples.* restore any edited example"


class Examples:
    """Every value of example i is i + 1, in a file. The file's last row is noise."""

    epoch = 0

    def __init__(self, path, transform):
        self.stored, self.transform = np.load(path, mmap_mode="r"), transform
        self.features = self.stored[:-1].copy()

    def __len__(self):
        return len(self.features)

    def __getitem__(self, index):
        return self.transform(self, index), index % 2


class EpochExamples(Examples):
    def set_epoch(self, epoch):
        self.epoch = epoch


class SlowEpochExamples(Examples):
    def set_epoch(self, epoch):
        time.sleep(0.01)
        self.epoch = epoch


class SwitchedExamples(Examples):
    """`epoch` stays 1 once epoch 5 has been set."""

    def set_epoch(self, epoch):
        self.epoch = 1 if epoch == 5 else self.epoch


class ResetExamples(Examples):
    def set_epoch(self, epoch):
        self.epoch = {0: 0, 5: 1}.get(epoch, self.epoch)


def read_file(examples, index):
    return examples.stored[index].copy()


def add_noise(examples, index):
    return examples.stored[index] + np.float32(examples.epoch + random.random() / 2)


def add_noise_file(examples, index):
    return examples.stored[index] + examples.stored[-1] * bool(examples.epoch)


def move_example(examples, index):
    return examples.stored[(index + 10 * examples.epoch) % len(examples)].copy()


def build_table_lazily(examples, index):
    if getattr(examples, "table_epoch", None) != examples.epoch:
        examples.table_epoch, examples.table = examples.epoch, examples.stored + examples.epoch
    return examples.table[index]


def mask_features(examples, index, *, is_in_place=False, seed="global", epochs=range(EPOCH_COUNT), only_index=None):
    features = examples.features[index] if is_in_place else examples.features[index].copy()
    if examples.epoch in epochs and only_index in (None, index):
        generator = np.random if seed == "global" else np.random.default_rng(examples.epoch if seed else None)
        features[generator.random(len(features)) < 0.5] = 0
    return features


def query_database(examples, index):
    if not hasattr(examples, "connection"):
        examples.connection = sqlite3.connect(":memory:")
    return examples.stored[index] + examples.connection.execute("select 3").fetchone()[0]


def collate_view(examples):
    return examples[0][0][None], [examples[0][1]]


def collate_in_buffer(examples, output_buffer=np.zeros((2, 64), "f")):  # noqa: B008
    output_buffer[: len(examples)] = [features for features, _ in examples]
    return output_buffer[: len(examples)], [label for _, label in examples]


class Program(NamedTuple):
    transform: Callable
    examples_type: type = Examples
    example_count: int = SMALL_COUNT
    collate: Callable | None = None
    edited_row: int | None = None  # of the file, after the job has started
    is_edited_before_worker: bool = False
    overrides: tuple[str, ...] = ()


mask_late = partial(mask_features, epochs=(3, 4))
ONE_EXAMPLE = ("data.microbatch_frames=1",)
VERSION_1 = ("data.mapping_version=1",)

EXACT_PROGRAMS = {
    "plain": Program(read_file),
    "augmented": Program(add_noise),
    "set_epoch": Program(add_noise, EpochExamples),
    "slow_set_epoch": Program(add_noise, SlowEpochExamples),
    "table_of_first_read": Program(build_table_lazily, EpochExamples),
    "moved_examples": Program(move_example, EpochExamples),
    "noise_file": Program(add_noise_file, EpochExamples),
    "mask_on_copy": Program(mask_features),
    "late_mask_on_copy": Program(mask_late, EpochExamples),
    "reused_output_buffer": Program(read_file, collate=collate_in_buffer),
    "sqlite_on_first_read": Program(query_database),
    "switch_in_earlier_release": Program(add_noise, SwitchedExamples, overrides=VERSION_1),
}
REFUSED_AT_START = {
    "in_place": (Program(partial(mask_features, is_in_place=True)), COPY_REMEDY),
    "rare_in_place": (Program(partial(mask_features, is_in_place=True, only_index=7)), rf"train\[7\].*{COPY_REMEDY}"),
    "rare_unseeded": (Program(partial(mask_features, seed=None, only_index=7)), rf"train\[7\].*{COPY_REMEDY}"),
    "in_place_view": (
        Program(partial(mask_features, is_in_place=True, only_index=7), collate=collate_view, overrides=ONE_EXAMPLE),
        rf"train\[7\].*{COPY_REMEDY}",
    ),
    "late_in_place": (Program(partial(mask_late, is_in_place=True), EpochExamples, LARGE_COUNT), COPY_REMEDY),
    "late_unseeded": (Program(partial(mask_late, seed=None), EpochExamples, LARGE_COUNT), COPY_REMEDY),
    "late_in_place_by_epoch": (
        Program(partial(mask_late, is_in_place=True, seed="epoch"), EpochExamples, LARGE_COUNT),
        COPY_REMEDY,
    ),
    "late_rare_in_place": (Program(partial(mask_late, is_in_place=True, only_index=7), EpochExamples), COPY_REMEDY),
    "late_rare_in_place_by_epoch": (
        Program(partial(mask_late, is_in_place=True, seed="epoch", only_index=7), EpochExamples),
        COPY_REMEDY,
    ),
    "permanent_switch": (Program(add_noise, SwitchedExamples), EPOCH_REMEDY),
    "switch_that_epoch_0_resets": (Program(add_noise, ResetExamples), EPOCH_REMEDY),
    "switch_in_long_job": (Program(add_noise, ResetExamples, overrides=("training.epochs=300",)), EPOCH_REMEDY),
}
REFUSED_BY_WORKER = {
    "edit_before_worker": (Program(read_file, edited_row=7, is_edited_before_worker=True), EDIT_REMEDY),
    "edit_of_plain": (Program(read_file, edited_row=7), EDIT_REMEDY),
    "edit_of_augmented": (Program(add_noise, edited_row=7), EDIT_REMEDY),
    "edit_with_output_buffer": (Program(read_file, collate=collate_in_buffer, edited_row=7), EDIT_REMEDY),
    "edit_with_set_epoch": (Program(add_noise, EpochExamples, edited_row=7), EDIT_REMEDY),
    "edit_of_moved_example": (Program(move_example, EpochExamples, edited_row=7), EDIT_REMEDY),
    "unsampled_unseeded": (
        Program(partial(mask_features, seed=None, only_index=UNSAMPLED_INDEX), example_count=LARGE_COUNT),
        rf"train\[{UNSAMPLED_INDEX}\].*{COPY_REMEDY}",
    ),
}
# The flag says whether a resume refuses the data.
AS_WRONG_AS_PYTORCH = {
    "unsampled_edit": (Program(read_file, example_count=LARGE_COUNT, edited_row=UNSAMPLED_INDEX), True),
    "unsampled_edit_before_worker": (
        Program(add_noise, EpochExamples, LARGE_COUNT, edited_row=UNSAMPLED_INDEX, is_edited_before_worker=True),
        True,
    ),
    "edit_in_earlier_release": (Program(add_noise, EpochExamples, edited_row=7, overrides=VERSION_1), True),
    "edit_of_noise_file": (Program(add_noise_file, EpochExamples, edited_row=-1), False),
    "unsampled_in_place_view": (
        Program(
            partial(mask_late, is_in_place=True, only_index=UNSAMPLED_INDEX),
            EpochExamples,
            LARGE_COUNT,
            collate_view,
            overrides=ONE_EXAMPLE,
        ),
        False,
    ),
    "unsampled_in_place": (
        Program(partial(mask_late, is_in_place=True, only_index=UNSAMPLED_INDEX), EpochExamples, LARGE_COUNT),
        False,
    ),
}


def summarize_rows(batches):
    """It leaves out the order, the position of a mask, and noise below 1."""
    rows = np.floor(np.concatenate([np.array(features) for features in batches]))
    return sorted(zip(rows.min(1).tolist(), rows.max(1).tolist(), strict=True))


def read_with_pytorch(corpus):
    epochs, loader = [], torch.utils.data.DataLoader(corpus.train, 1, shuffle=True, collate_fn=corpus.collate)
    for epoch in range(EPOCH_COUNT):
        getattr(corpus.train, "set_epoch", int)(epoch)
        epochs.append(summarize_rows(np.asarray(features) for features, _ in loader))
    return epochs


def read_with_worker(dataset):
    count = dataset.epoch_microbatches
    epoch_ids = (range(epoch * count, (epoch + 1) * count) for epoch in range(EPOCH_COUNT))
    return [summarize_rows([dataset.read_microbatches(ids).features]) for ids in epoch_ids]


def start_job(factory, *overrides):
    settings = ["model.stages=2", "data.microbatch_frames=2", f"training.epochs={EPOCH_COUNT}", *overrides]
    return verify_data(create_job(load_config(None, [f"data.factory={factory}", *settings]), []), is_new_job=True)


def start_worker(job):
    verify_worker_data(job, dataset := open_job_dataset(job.config))
    return dataset


class Trial:
    def __init__(self, program, directory, monkeypatch, *, checks_every_read):
        self.program, self.path = program, directory / "features.npy"
        np.save(self.path, np.arange(1, program.example_count + 2, dtype="f")[:, None].repeat(64, 1))
        monkeypatch.setattr(sys.modules[__name__], "build_corpus", self.build_corpus, raising=False)
        for name in ("_ELAPSED_TIME_RATIO", "_LOADING_TIME_RATIO"):
            monkeypatch.setattr(f"kinetic.data.watcher.{name}", 0 if checks_every_read else math.inf)

    def build_corpus(self):
        examples = self.program.examples_type(self.path, self.program.transform)
        return Corpus(examples, [(np.ones(64), 0)], collate=self.program.collate, class_count=2)

    def start_job(self):
        return start_job(f"{__name__}:build_corpus", *self.program.overrides)

    def edit_file(self, *, is_before_worker):
        if self.program.edited_row is not None and is_before_worker == self.program.is_edited_before_worker:
            np.load(self.path, mmap_mode="r+")[self.program.edited_row] += 1000

    def run_worker(self, job):
        self.edit_file(is_before_worker=True)
        dataset = start_worker(job)
        self.edit_file(is_before_worker=False)
        return read_with_worker(dataset)


@pytest.mark.parametrize("name", EXACT_PROGRAMS)
def test_program_gives_the_result_of_pytorch(name, tmp_path, monkeypatch):
    trial = Trial(EXACT_PROGRAMS[name], tmp_path, monkeypatch, checks_every_read=True)
    job = trial.start_job()
    assert trial.run_worker(job) == read_with_pytorch(trial.build_corpus())
    assert verify_data(job, is_new_job=False).data_digest == job.data_digest


@pytest.mark.parametrize("name", REFUSED_AT_START)
def test_program_is_refused_at_start(name, tmp_path, monkeypatch):
    program, remedy = REFUSED_AT_START[name]
    with pytest.raises(ConfigError, match=remedy):
        Trial(program, tmp_path, monkeypatch, checks_every_read=False).start_job()


@pytest.mark.parametrize("name", REFUSED_BY_WORKER)
def test_program_is_refused_by_a_worker(name, tmp_path, monkeypatch):
    program, remedy = REFUSED_BY_WORKER[name]
    job = (trial := Trial(program, tmp_path, monkeypatch, checks_every_read=True)).start_job()
    with pytest.raises(ConfigError, match=remedy):
        trial.run_worker(job)


@pytest.mark.parametrize("name", AS_WRONG_AS_PYTORCH)
def test_program_goes_as_wrong_as_in_pytorch(name, tmp_path, monkeypatch):
    program, is_resume_refused = AS_WRONG_AS_PYTORCH[name]
    trial = Trial(program, tmp_path, monkeypatch, checks_every_read=False)
    correct_transform = partial(program.transform, is_in_place=False) if program.edited_row is None else None
    correct = program.examples_type(trial.path, correct_transform or program.transform)
    expected = read_with_pytorch(Corpus(correct, []))
    job = trial.start_job()
    assert trial.run_worker(job) == read_with_pytorch(trial.build_corpus()) != expected
    if is_resume_refused:
        with pytest.raises(ConfigError, match=r"differs from the data that was trained on.*verify_values = false"):
            verify_data(job, is_new_job=False)


def test_example_that_depends_on_the_thread_count_is_refused_with_other_threads(tmp_path, monkeypatch, request):
    """Every process that compares data has one thread, but release 0.3.0 computed a job's digest with all."""
    request.addfinalizer(partial(torch.set_num_threads, torch.get_num_threads()))
    program = Program(lambda examples, index: examples.stored[index] + (index == 7) * torch.get_num_threads())
    trial = Trial(program, tmp_path, monkeypatch, checks_every_read=True)
    torch.set_num_threads(2)
    earlier_job = trial.start_job()
    torch.set_num_threads(1)
    assert trial.run_worker(trial.start_job()) == read_with_pytorch(trial.build_corpus())
    with pytest.raises(ConfigError, match="verify_values = false"):
        verify_data(earlier_job, is_new_job=False)


def test_worker_refuses_a_switch_that_a_slow_set_epoch_hid_from_the_start(tmp_path, monkeypatch):
    """The worker's own return to epoch 0 resets the switch, so it must not train on."""
    monkeypatch.setattr("kinetic.data.factory.purity._SET_EPOCH_SECONDS_MAX", 1e-12)
    job = Trial(Program(add_noise, ResetExamples), tmp_path, monkeypatch, checks_every_read=True).start_job()
    dataset = start_worker(job)
    dataset.set_epoch(5)
    with pytest.raises(ConfigError, match=EPOCH_REMEDY):
        dataset.read_microbatches(range(6 * dataset.epoch_microbatches, 7 * dataset.epoch_microbatches))


@pytest.mark.parametrize(("pass_seconds", "expected_share_max"), [(0, 0.01), (1000, 0.04)])
def test_checks_take_a_bounded_share_of_the_loading_time(tmp_path, monkeypatch, pass_seconds, expected_share_max):
    """On this clock, an example takes 1 s to read, and the first one after a change of the epoch 20 s."""
    seconds = loading_seconds = 0

    def read_slowly(examples, index):
        nonlocal seconds, loading_seconds
        duration = 1 if getattr(examples, "read_epoch", None) == examples.epoch else 20
        seconds, loading_seconds, examples.read_epoch = seconds + duration, loading_seconds + duration, examples.epoch
        return add_noise(examples, index)

    trial = Trial(Program(read_slowly, EpochExamples, 4000), tmp_path, monkeypatch, checks_every_read=True)
    monkeypatch.undo()
    monkeypatch.setattr(sys.modules[__name__], "build_corpus", trial.build_corpus, raising=False)
    monkeypatch.setattr("kinetic.data.watcher.time", type("Clock", (), {"monotonic": lambda: seconds}))
    dataset = start_worker(trial.start_job())
    dataset.read_microbatches(range(2000, 2001))
    loading_seconds = 0
    for index in range(2001, 8000):
        dataset.read_microbatches(range(index, index + 1))
        seconds += pass_seconds
    unchecked_seconds = 2 * 5999 + 2 * 19
    assert 0 < loading_seconds - unchecked_seconds <= expected_share_max * unchecked_seconds


DATABASE_SOURCE = """
import functools, sqlite3

connection = sqlite3.connect(":memory:")
get_connection = functools.cache(lambda: sqlite3.connect(":memory:"))
query = "select 1"

class Rows:
    def __init__(self, connection, first_index=0):
        self.connection, self.first_index = connection, first_index

    def __len__(self):
        return 2

    def __getitem__(self, index):
        import numpy
        row = self.connection.execute(query).fetchone() if index >= self.first_index else [1]
        return numpy.array(row, "f"), index
"""
LIBRARY_SOURCES = {
    "database": DATABASE_SOURCE,
    "database_client": "import database\nrows = database.Rows(database.connection)",
    "database_settings": "import database\ndatabase.query = 'select 2'",
}
SQLITE_PROGRAMS = {
    "on_import": ("", "Rows(connection), Rows(connection)"),
    "cached": ("", "Rows(get_connection()), Rows(get_connection())"),
    "held_out_only": ("", "Rows(None, 2), Rows(sqlite3.connect(':memory:'))"),
    "some_examples": ("", "Rows(sqlite3.connect(':memory:'), 1), Rows(None, 2)"),
    "own_connection": ("connection = sqlite3.connect(':memory:')", "Rows(connection), Rows(connection)"),
    "through_client": ("from database_client import rows", "rows, rows"),
    "configured_by_other_module": ("import database_settings", "Rows(connection), Rows(connection)"),
    "beside_single_import_module": ("import operators", "Rows(connection), Rows(connection)"),
}


@pytest.fixture
def import_recipe(tmp_path, request):
    def import_recipe(statement, splits):
        (library_directory := tmp_path / "library").mkdir()
        for name, source in LIBRARY_SOURCES.items():
            (library_directory / f"{name}.py").write_text(source)
        (tmp_path / "operators.py").write_text(f"open({str(tmp_path / 'registry')!r}, 'x').close()")
        (tmp_path / "database_recipe.py").write_text(
            f"from database import *\nfrom kinetic.data import Corpus\n{statement}\n"
            f"build = lambda: Corpus({splits}, class_count=2)"
        )
        for name in (*LIBRARY_SOURCES, "operators", "database_recipe"):
            request.addfinalizer(partial(sys.modules.pop, name, None))
        return [str(tmp_path), str(library_directory)]

    return import_recipe


@pytest.mark.parametrize("name", SQLITE_PROGRAMS)
def test_sqlite_program_gives_the_result_of_pytorch(name, import_recipe):
    activate_import_paths(import_paths := import_recipe(*SQLITE_PROGRAMS[name]))
    config = load_config(None, ["data.factory=database_recipe:build", "model.stages=2", "training.epochs=8"])
    dataset = start_worker(verify_data(create_job(config, import_paths), is_new_job=True))
    corpus = sys.modules["database_recipe"].build()
    assert read_with_worker(dataset) == read_with_pytorch(corpus)
    assert next(dataset.iterate_validation()).features.tolist() == [[*corpus.validation[1][0]]] * 2


def test_connection_that_only_the_calling_program_opens_is_refused(import_recipe):
    activate_import_paths(import_paths := import_recipe("connection = None", "Rows(connection), Rows(connection)"))
    config = load_config(None, ["data.factory=database_recipe:build", "model.stages=2"])
    with pytest.raises(KineticError, match=r"reading train\[0\] raised AttributeError"):
        create_job(config, import_paths)
