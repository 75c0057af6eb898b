"""The trace: one JSON Lines file of calls for each worker process. It holds no tensor.

A digest names the bytes that a call returned, so that the call which consumed them in another process can be found.
Each call is written before its result is used, so a killed process leaves no result without its origin.
"""

import time
from pathlib import Path

import msgspec
from msgspec import Struct, field

from kinetic.interfaces import Arrival
from kinetic.protocol.messages import Kind
from kinetic.protocol.records import CommitId
from tests.hooks import create_hook_environment

TRACE_VERSION = 1
DIRECTORY_VARIABLE = "KINETIC_TRACE_DIRECTORY"


class Call(Struct, tag=True, kw_only=True):
    time_ns: int = field(default_factory=time.monotonic_ns)  # orders the calls of all processes of one machine


class Forward(Call):
    stage: int
    saved_context_id: str
    first_id: int
    weights: str
    payload: str
    is_accumulated: bool
    is_backlogged: bool
    needs_interim: bool
    is_shedding: bool
    output: str


class TakeInterim(Call):
    saved_context_id: str
    output: str


class Backward(Call):
    saved_context_id: str
    gradient: str
    is_interim: bool
    output: str


class TakeSums(Call):
    kind: Kind
    saved_context_ids: list[str]  # of the passes that accumulated these sums, in order
    is_remote: bool
    output: str


class MergeSums(Call):
    parts: list[str]
    is_feedback: bool
    output: str


class OptimizerCall(Call):
    optimizer_id: str


class CreateOptimizer(OptimizerCall):
    stage: int
    state: str | None


class AddSums(OptimizerCall):
    kind: Kind
    sums: str
    arrival: Arrival | None


class ApplyUpdate(OptimizerCall):
    step: int
    progress: float


class DumpWeights(OptimizerCall):
    output: str


class DumpState(OptimizerCall):
    commit_id: CommitId  # number 0 for a handover
    output: str


AnyCall = (
    Forward
    | TakeInterim
    | Backward
    | TakeSums
    | MergeSums
    | CreateOptimizer
    | AddSums
    | ApplyUpdate
    | DumpWeights
    | DumpState
)


def create_environment(directory: Path) -> dict[str, str]:
    """Return the environment variables with which a `kinetic` command's workers trace into `directory`."""
    directory.mkdir(parents=True)
    hook_environment = create_hook_environment("tests.replay.tracer:install_tracer")
    return {DIRECTORY_VARIABLE: str(directory.absolute())} | hook_environment


def read_calls(directory: Path) -> list[Call]:
    """Return all calls in the order of time. A torn line is skipped."""
    decoder, paths = msgspec.json.Decoder(AnyCall), directory.glob(f"*.v{TRACE_VERSION}.jsonl")
    calls = [decoder.decode(line) for path in paths for line in path.read_bytes().split(b"\n")[:-1]]
    return sorted(calls, key=lambda call: call.time_ns)
