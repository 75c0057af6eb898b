"""Builds a worker's stage from the weights with which its run started, or else from the stage's saved version."""

import asyncio
import gc
import logging
import time
from contextlib import suppress

import msgspec

from kinetic.errors import DataError, StoreUnavailableError
from kinetic.interfaces import Dataset, Model, StageModel, StageOptimizer, Tensors
from kinetic.job.access import read_control
from kinetic.job.initial_weights import describe_missing_file
from kinetic.job.record import Job, create_job_model
from kinetic.job.restore import open_start_checkpoint, read_restored_stage
from kinetic.job.run import select_parameters
from kinetic.learning.divergence import start_recovery
from kinetic.network.network import Network
from kinetic.protocol.records import (
    WORKER_PREFIX,
    CommitRecord,
    Control,
    StageState,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.storage.store import Store
from kinetic.storage.transfer import fetch_version

logger = logging.getLogger(__name__)


class JobEndedError(Exception):
    """The job was stopped or has failed while a stage was waiting for its saved version."""

    def __init__(self, control: Control) -> None:
        super().__init__("the job has ended")
        self.control = control


def _select_model_and_head(version: Tensors) -> Tensors:
    head_tensors = {name: values for name, values in version.items() if name.startswith("predictor/")}
    return select_parameters([version]) | head_tensors


class StageBuilder:
    """Its methods block, so they must not run on `loop`, which serves `network`."""

    def __init__(self, job: Job, stage: int, store: Store, network: Network, loop: asyncio.AbstractEventLoop) -> None:
        self._job, self._stage, self._store, self._network, self._loop = job, stage, store, network, loop
        self._has_earlier_optimizer = False

    def build_stage(self, dataset: Dataset) -> tuple[Model, StageModel]:
        job = self._job
        if not (job.config.model.factory and job.config.model.initial_weights):
            return self._create_stage(dataset, None)
        if job.has_initial_weights():
            try:
                result = self._create_stage(dataset, None)
            except Exception:
                if job.has_initial_weights():
                    raise
            else:
                if job.has_initial_weights():  # The file may have changed during the build.
                    return result
                del result
        # A leader does not send the frozen parameters and buffers that training has left unchanged.
        saved_parameters = _select_model_and_head(self._wait_for_version())
        result = self._create_stage(dataset, saved_parameters)
        saved_parameters.clear()  # The model keeps the dictionary, whose arrays hold the whole version file.
        return result

    def create_optimizer(self, model: Model, state: Tensors | None) -> StageOptimizer:
        if self._has_earlier_optimizer and self._job.config.model.factory:
            gc.collect()  # A PyTorch optimizer has reference cycles, and full collections are otherwise rare.
        self._has_earlier_optimizer = True
        optimizer = model.create_optimizer(self._stage, start_recovery(state, self._job.recovery_count))
        if state is None and self._job.config.model.initial_weights and not self._job.has_initial_weights():
            raise self._create_missing_error()
        return optimizer

    def read_initial_state(self) -> tuple[StageState, Tensors | None]:
        checkpoint = open_start_checkpoint(self._job)
        return read_restored_stage(self._job, checkpoint, self._stage) if checkpoint else (StageState(), None)

    def _create_stage(self, dataset: Dataset, saved_parameters: Tensors | None) -> tuple[Model, StageModel]:
        job = self._job
        model = create_job_model(
            *(job.config, dataset, job.import_paths, job.model_profile),
            is_validated=True,
            saved_parameters=saved_parameters,
        )
        return model, model.create_stage(self._stage)

    def _wait_for_version(self) -> Tensors:
        while True:
            with suppress(StoreUnavailableError):
                result = self._fetch_version()
                if not isinstance(result, str):
                    return result
                logger.warning("stage %d is waiting for a valid copy of its saved version: %s", self._stage, result)
                if (control := read_control(self._store)[0]).is_stopped or control.failure:
                    raise JobEndedError(control)
            time.sleep(self._job.plan.heartbeat_seconds)

    def _fetch_version(self) -> Tensors | str:
        key = get_commit_record_key(self._stage)
        record = self._store.get_records([key]).get(key)
        if not record or not (commit := msgspec.msgpack.decode(record.value, type=CommitRecord).commit):
            if (tensors := self.read_initial_state()[1]) is None:
                raise self._create_missing_error()
            return tensors
        records = self._store.get_records([WORKER_PREFIX + worker_id for worker_id in commit.locations])
        addresses = [msgspec.msgpack.decode(value, type=WorkerRecord).member.address for value, _ in records.values()]
        request = fetch_version(self._network, self._stage, commit, addresses)
        return asyncio.run_coroutine_threadsafe(request, self._loop).result()

    def _create_missing_error(self) -> DataError:
        description = describe_missing_file(self._job.config.model.initial_weights)
        return DataError(f"{description}, and stage {self._stage} has no saved version yet")
