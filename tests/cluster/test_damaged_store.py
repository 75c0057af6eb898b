"""A damaged record in a run directory's store is refused with its path, and the printed remedy loses nothing."""

import shutil

import msgspec
import pytest

from kinetic import api
from kinetic.errors import DataError, KineticError
from kinetic.protocol.ledger import decode_ids, encode_ids
from tests.cluster.support import assert_refusal


@pytest.fixture
def job(create_job):
    job = create_job({"model.stages": 2, "cluster.replicas": 1}, 2000)
    job.block_completion()
    training = job.start_training()
    job.wait_for_progress()
    training.process.terminate()
    assert training.wait_for_exit() == 130
    job.allow_completion()
    return job


def find_record_file(job, key_pattern):
    paths = min(job.run_directory.glob(f"store/v1/key-{key_pattern}")).iterdir()
    return max((path for path in paths if path.name.isdecimal()), key=lambda path: int(path.name))


def test_truncated_records_are_named_and_the_run_continues_without_them(job):
    for key_pattern in ("job", "control", "heads%2F0001", "workers*", "roster", "recovery%2Fstate"):
        path = find_record_file(job, key_pattern)
        data = path.read_bytes()
        for byte_count in (0, len(data) // 2):
            path.write_bytes(data[:byte_count])
            with pytest.raises(DataError, match="is damaged"):
                api.get_status(job.run_directory)
        assert_refusal(job.run_training(), f"{path.parent} is damaged")
        shutil.rmtree(path.parent)
    assert job.run_training().returncode == 0
    job.assert_audit_passes()


def test_changed_ledger_is_rebuilt_instead_of_applying_a_batch_twice(job):
    path = find_record_file(job, "heads%2F0001")
    fields = msgspec.msgpack.decode(path.read_bytes())
    state = fields["commit"]["state"]
    state["applied"] = encode_ids(decode_ids(state["applied"])[:-1])
    path.write_bytes(msgspec.msgpack.encode(fields))
    assert job.run_training().returncode == 0
    job.assert_audit_passes()


@pytest.mark.parametrize("is_truncated", [True, False])
def test_record_is_not_rebuilt_from_damaged_version_files(job, is_truncated):
    data = next(job.run_directory.glob("workers/*/versions/0001/*.safetensors")).read_bytes()
    for directory in job.run_directory.glob("workers/*/versions/0001"):
        damaged_data = data[: len(data) // 2] if is_truncated else data[:-1] + bytes([data[-1] ^ 1])
        (directory / "999-1.safetensors").write_bytes(damaged_data)
    shutil.rmtree(find_record_file(job, "heads%2F0001").parent)
    assert_refusal(job.run_training(), "has a damaged file", "--accept-loss")


def test_audit_of_a_restored_store_asks_for_a_recovery_instead_of_reporting_a_violation(job):
    store_directory = job.run_directory / "store"
    backup_directory = shutil.copytree(store_directory, job.directory / "backup")
    assert job.run_training().returncode == 0
    shutil.rmtree(store_directory)
    backup_directory.rename(store_directory)
    with pytest.raises(KineticError, match=r"nothing was audited.*kinetic recover"):
        api.audit_run(job.run_directory)
    assert api.recover_run(job.run_directory).is_recovered
    job.assert_audit_passes()


def test_directory_of_another_program_gets_no_worker(job):
    (directory := job.run_directory / "workers" / "@eaDir").mkdir()
    assert job.run_training().returncode == 0
    assert not list(directory.iterdir())


def test_inverted_bit_in_the_job_record_is_detected(create_job):
    job = create_job({"model.stages": 1, "cluster.replicas": 1}, 200)
    assert job.run_training().returncode == 0
    data = (path := find_record_file(job, "job")).read_bytes()
    assert b'"microbatch_count":200' in data, data
    path.write_bytes(data.replace(b'"microbatch_count":200', b'"microbatch_count":300', 1))
    with pytest.raises(DataError, match="checksum"):
        api.get_status(job.run_directory)


def test_damage_that_includes_the_name_of_the_checksum_is_detected(job):
    path = find_record_file(job, "job")
    data = path.read_bytes().replace(b"job_record_crc32", b"job_record_crc33")
    path.write_bytes(data.replace(b'"microbatch_count":', b'"microbatch_count":1', 1))
    with pytest.raises(DataError):
        api.get_status(job.run_directory)
