"""Jobs whose ledgers have a stored prefix, which a real job's have from 2**20 batches on."""

import sys

import pytest

from kinetic.protocol import ledger
from tests.simulation.runs import finish_job, run_seed, start_training
from tests.simulation.scenario import create_cluster


@pytest.fixture(autouse=True)
def shorten_prefix(monkeypatch):
    monkeypatch.setattr(ledger, "_PREFIX_COUNT_MIN", 5)


@pytest.mark.parametrize("seed", range(30))
def test_promises_hold_with_prefixes(seed):
    run_seed(seed)


@pytest.mark.parametrize("rule", ["synthetic", "backprop", "delayed"])
def test_steps_expand_no_prefix(monkeypatch, rule):
    """Bug 856: an expansion takes time in proportion to the number of trained batches."""
    cluster, decode_ids, callers = start_training(create_cluster(replica_count=2, rule=rule)), ledger.decode_ids, set()

    def record_caller(data):
        if data.startswith(ledger._PREFIX_MAGIC):
            callers.add(sys._getframe(1).f_code.co_qualname)
        return decode_ids(data)

    for name, module in list(sys.modules.items()):
        if name.startswith("kinetic.protocol.") and hasattr(module, "decode_ids"):
            monkeypatch.setattr(module, "decode_ids", record_caller)
    finish_job(cluster)
    assert callers == set()
