import pytest

from kinetic import api
from tests.etcd import EtcdCluster

pytest.register_assert_rewrite("tests.cluster.support")


@pytest.fixture
def create_job(tmp_path, monkeypatch):
    """Return a factory of `Job`s whose processes are killed when the test ends."""
    from tests.cluster.support import Job

    # Without cached bytecode, most of a short command's time goes into compiling its modules.
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    jobs = []

    def create(*arguments, **options):
        jobs.append(Job(tmp_path / f"job-{len(jobs)}", *arguments, **options))
        return jobs[-1]

    yield create
    for job in jobs:
        job.close()


@pytest.fixture
def without_standbys(monkeypatch):
    """For tests in which a stage must stay slow or down, or one process must run all of its passes."""
    from tests.cluster.support import DEFAULT_SETTINGS

    monkeypatch.setitem(DEFAULT_SETTINGS, "cluster.move_workers", False)


@pytest.fixture
def cluster_settings(tmp_path):
    api.create_credentials(tmp_path / "credentials")
    with EtcdCluster(tmp_path / "etcd") as etcd:
        yield {"cluster.store": etcd.build_url(), "cluster.credentials": tmp_path / "credentials"}
