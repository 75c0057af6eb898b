"""Synthetic plans, commit records and step records for the tests of `kinetic.monitor`."""

import struct

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from kinetic.config import JobConfig
from kinetic.job.access import STORE_NAME
from kinetic.job.record import Job
from kinetic.monitor.audit.auditor import audit_records
from kinetic.monitor.audit.footprint import Footprint
from kinetic.protocol.ledger import encode_ids
from kinetic.protocol.plan import Plan
from kinetic.protocol.records import (
    FORMAT_VERSION,
    JOB_KEY,
    STANDBY_SLOT,
    TAG,
    WORKER_PREFIX,
    Commit,
    CommitId,
    CommitRecord,
    Member,
    ProcessLoad,
    RecordBlock,
    ReplicaReport,
    StageState,
    StepRecord,
    WorkerRecord,
    get_commit_record_key,
)
from kinetic.protocol.version_format import encode_block
from kinetic.storage.embedded_store import open_embedded_store
from kinetic.storage.files import lock_directory

BUFFER_BYTES = 1 << 20
FOOTPRINT = Footprint(batch_bytes=1000, weights_bytes=500)
MEMBER = Member("worker", "127.0.0.1:1", "host", 0)


def create_plan(**fields):
    defaults = {
        "stage_count": 3,
        "replica_count": 1,
        "rule": "synthetic",
        "reduction": "leader",
        "first_microbatch": 0,
        "microbatch_count": 119,
        "batch_microbatches": 10,
        "batches_per_step": 2,
        "max_staleness_steps": 4,
        "max_unsaved_steps": 100,
        "buffer_bytes": BUFFER_BYTES,
        "durable_copies": 2,
        "commit_seconds": 0.05,
        "failure_timeout_seconds": 1.5,
    }
    return Plan(**defaults | fields)


def encode_segment(encoded_blocks, format_version=FORMAT_VERSION):
    header = f"kinetic records {format_version}\n".encode()
    return header + b"".join(struct.pack("<I", len(data)) + data for data in encoded_blocks)


class History:
    """A correct, complete run of 3 stages and 6 steps.

    Block i holds step i, which applies batches 2i - 2 and 2i - 1 and feeds back the two before them. Block 0 is the
    initial commit, and block 7 holds only the last feedback. Term 2 begins with block 4. A checkpoint names block 3.
    """

    def __init__(self):
        self.plan = create_plan()
        self.blocks, self.commits = {}, {}
        for stage in range(self.plan.stage_count):
            self._create_stage(stage)
        self.commit_records = {
            stage: CommitRecord(2, MEMBER, commits[-1], pins=(commits[3],)) for stage, commits in self.commits.items()
        }
        self.checkpoints = {"checkpoints/1": [commits[3] for commits in self.commits.values()]}
        self.extra_segments = []
        self.format_version = FORMAT_VERSION

    def _create_stage(self, stage):
        state, parent = StageState(weights_term=1), None
        self.blocks[stage], self.commits[stage] = [], []
        for index in range(8):
            commit_id = CommitId(1, index + 1) if index < 4 else CommitId(2, index - 3)
            step = min(index, 6)
            applied = [2 * index - 2, 2 * index - 1] if 1 <= index <= 6 else []
            fed_back = [2 * index - 4, 2 * index - 3] if index >= 2 and self.plan.has_predictor(stage) else []
            tags = [TAG.pack(1 if index < 6 else 2, index - 2) * (self.plan.stage_count - stage) for _ in fed_back]
            records = []
            if applied or fed_back:
                records = [StepRecord(step, index, applied, state.feedback_step, fed_back, tags, 1000)]
            self.blocks[stage].append(RecordBlock(stage, commit_id, parent, state, records, 4, BUFFER_BYTES))
            state = StageState(
                weights_term=commit_id.term,
                step=step,
                sequence=index if records else state.sequence,
                feedback_step=index - 2 if fed_back else 0,
                applied=encode_ids(BitMap(range(2 * step))),
                fed_back=encode_ids(BitMap(range(2 * index - 2) if fed_back else [])),
                pinned_cut=6 if index >= 3 else 0,
                complete=encode_ids(BitMap(range(12) if index == 7 and stage == 0 else [])),
            )
            self.commits[stage].append(Commit(commit_id, "", ("first", "second"), state))
            parent = commit_id

    def get_record(self, stage, index):
        return self.blocks[stage][index].records[0]

    def change_commit_record_state(self, stage, **fields):
        commit = self.commit_records[stage].commit
        self.commit_records[stage] = replace(
            self.commit_records[stage], commit=replace(commit, state=replace(commit.state, **fields))
        )

    def run_audit(self, get_footprints=lambda: [FOOTPRINT] * 3, **options):
        """Audit two disks that each hold every block."""
        segment = encode_segment(
            (encode_block(block) for blocks in self.blocks.values() for block in blocks), self.format_version
        )
        segments = [*self.extra_segments, segment, segment]
        return audit_records(
            "run", self.plan, self.commit_records, self.checkpoints, segments, get_footprints, **options
        )


class SyntheticRun:
    """A run directory without processes. Every stage is at step 100 with feedback from step 90, and K is 100."""

    def __init__(self, directory, stage_count=4, replica_count=2, run_id="run", **plan_fields):
        self.directory = directory
        self._store = open_embedded_store(directory / STORE_NAME)
        self.lock = lock_directory(directory, timeout_seconds=1)
        plan = create_plan(
            stage_count=stage_count,
            replica_count=replica_count,
            microbatch_count=10_000,
            max_staleness_steps=100,
            **plan_fields,
        )
        job = Job(run_id=run_id, config=JobConfig(), plan=plan, data_fingerprint="", import_paths=[])
        self._store.swap_record(JOB_KEY, 0, msgspec.json.encode(job))
        state = StageState(step=100, feedback_step=90, applied=encode_ids(BitMap(range(200))))
        commit = Commit(CommitId(1, 1), "", (), state)
        self._commit_records = {}
        for stage in range(stage_count):
            members = [
                Member(f"{stage}-{slot}", f"127.0.0.1:{slot + 1}", "host", slot) for slot in range(replica_count)
            ]
            for member in members[:2]:
                record = WorkerRecord(member, stage, 100 * stage + member.slot, f"/data/{member.worker_id}")
                self.write_record(WORKER_PREFIX + member.worker_id, record)
            fields = {field.name: 0 for field in msgspec.structs.fields(ReplicaReport) if field.required}
            fields |= {"pause": None, "forward_count": 1, "round_trips": {}, "load": ProcessLoad()}
            reports = tuple(ReplicaReport(**fields | {"member": member}) for member in members)
            self._commit_records[stage] = CommitRecord(1, members[0], commit, replicas=reports)
            self.change_commit_record(
                stage, step=100, feedback_step=90, metrics={"loss": 1.5, "agreement": 0.5, "trust": 0.25}
            )

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.lock.close()

    def write_record(self, key, value):
        record = self._store.get_records([key]).get(key)
        self._store.swap_record(key, record.revision if record else 0, msgspec.msgpack.encode(value))

    def change_commit_record(self, stage, **fields):
        self._commit_records[stage] = replace(self._commit_records[stage], **fields)
        self.write_record(get_commit_record_key(stage), self._commit_records[stage])

    def change_state(self, stage, **fields):
        commit = self._commit_records[stage].commit
        self.change_commit_record(stage, commit=replace(commit, state=replace(commit.state, **fields)))

    def change_replicas(self, stage, slots=None, **fields):
        reports = [
            replace(report, **fields) if slots is None or report.member.slot in slots else report
            for report in self.get_reports(stage)
        ]
        self.change_commit_record(stage, replicas=tuple(reports))

    def save_batches(self, batch_count):
        for stage in self._commit_records:
            self.change_state(stage, applied=encode_ids(BitMap(range(batch_count))))

    def pin_version(self, stage, batch_count):
        applied = encode_ids(BitMap(range(batch_count)))
        self.change_state(stage, applied=applied, pinned_cut=batch_count, checkpoint_request=1)
        self.change_commit_record(stage, pins=(self._commit_records[stage].commit,))

    def activate_standby(self, own_stage, stage):
        self.change_replicas(own_stage, [1], time_share=0.5)
        follower = self.get_reports(own_stage)[1]
        guest = replace(follower, member=replace(follower.member, slot=STANDBY_SLOT))
        self.change_commit_record(stage, replicas=(*self.get_reports(stage), guest))

    def get_reports(self, stage):
        return self._commit_records[stage].replicas

    def change_load(self, stage, slots, **fields):
        reports = [
            replace(report, load=replace(report.load, **fields)) if report.member.slot in slots else report
            for report in self.get_reports(stage)
        ]
        self.change_commit_record(stage, replicas=tuple(reports))
