"""`train` outlasts a short outage of its run directory's store, as its workers do."""

import pytest

from kinetic import api
from kinetic.errors import StoreUnavailableError
from kinetic.training import loop


@pytest.mark.parametrize("is_permanent", [False, True])
def test_train_outlasts_only_a_transient_read_error(create_job, monkeypatch, is_permanent):
    job, errors = create_job({"model.stages": 2, "cluster.replicas": 1}, 100), ["stale file handle"] * 3
    is_job_complete = loop.is_job_complete

    def read_unreliably(run):
        if is_permanent or errors:
            raise StoreUnavailableError(errors[0] if is_permanent else errors.pop()) from OSError()
        return is_job_complete(run)

    monkeypatch.setattr(loop, "is_job_complete", read_unreliably)
    if is_permanent:
        monkeypatch.setattr(loop, "_STORE_OUTAGE_SECONDS_MAX", 0.5)
        with pytest.raises(StoreUnavailableError, match="stale file handle"):
            api.train_model(job.job_file, job.run_directory)
    else:
        assert api.train_model(job.job_file, job.run_directory) == job.final_directory
