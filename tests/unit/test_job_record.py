import itertools

import msgspec
import pytest

from kinetic.config import load_config
from kinetic.errors import DataError
from kinetic.job.access import read_control
from kinetic.job.record import create_job, decode_job, encode_job
from kinetic.job.registration import resume_job
from kinetic.protocol.records import CONTROL_KEY, Control
from kinetic.storage.embedded_store import open_embedded_store


def create_fields():
    return msgspec.to_builtins(create_job(load_config(None, ["model.stages=2"]), []))


def test_job_of_version_1_opens_without_removed_settings_and_with_a_tree_for_sharded_reduction():
    fields = create_fields() | {"format_version": 1, "frame_bytes_max": 1}
    fields["config"]["limits"]["backlog_seconds"] = fields["plan"]["backlog_seconds"] = 5.0
    fields["config"]["cluster"]["reduction"] = fields["plan"]["reduction"] = "sharded"
    job = decode_job(msgspec.json.encode(fields))
    assert job.config.cluster.reduction == job.plan.reduction == "tree"


def test_job_of_a_later_release_is_refused():
    with pytest.raises(DataError, match="format version 7; this release reads versions 1 to 6"):
        decode_job(msgspec.json.encode(create_fields() | {"format_version": 7}))


def test_no_inverted_bit_changes_a_job_or_gives_a_traceback():
    job = create_job(load_config(None, ["model.stages=2"]), [])
    data = encode_job(job)
    for index, bit in itertools.product(range(len(data)), range(8)):
        with pytest.raises(DataError, match="damaged"):
            decode_job(data[:index] + bytes([data[index] ^ 1 << bit]) + data[index + 1 :])


@pytest.mark.parametrize("data", [b"", b"null", b"[]", b'{"format_version":3}', b'{"format_version":3,"config":1}'])
def test_record_that_is_no_job_is_refused(data):
    with pytest.raises(DataError, match="damaged"):
        decode_job(data)


def test_stored_job_keeps_its_automatic_settings():
    job = create_job(load_config(None, ["model.stages=2", "cluster.replicas=8"]), [])
    assert job.plan.reduction == "tree"
    assert decode_job(msgspec.json.encode(job)).config == job.config


def test_control_record_of_480e38d_with_moves_opens_and_resumes(tmp_path):
    fields = {"checkpoint_request": 3, "failure": "stage 1: error", "is_stopped": True, "moves": [["worker-0", 1, 2]]}
    store = open_embedded_store(tmp_path)
    store.swap_record(CONTROL_KEY, 0, msgspec.msgpack.encode(fields))
    assert read_control(store)[0] == Control(checkpoint_request=3, failure="stage 1: error", is_stopped=True)

    resume_job(store, create_job(load_config(None, ["model.stages=2"]), []), revision=0)
    assert read_control(store)[0] == Control(checkpoint_request=3)
