import os

import psutil
import pytest

from kinetic import resources
from kinetic.config import load_config
from kinetic.job.planning import size_buffer

MIB = 1 << 20


@pytest.fixture
def write_cgroups(tmp_path, monkeypatch):
    monkeypatch.setattr(resources, "MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(resources, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))

    def write_files(texts_by_name):
        for name, text in texts_by_name.items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{text}\n")

    return write_files


@pytest.mark.parametrize(
    "files",
    [
        {"membership": "0::/", "memory.max": 512 * MIB, "cpu.max": "150000 100000"},
        {
            "membership": "0::/job/step",
            "job/memory.max": 512 * MIB,
            "job/step/memory.max": "max",
            "job/cpu.max": "max 100000",
            "job/step/cpu.max": "200000 100000",
        },
        {
            "membership": "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/",
            "memory/memory.limit_in_bytes": 512 * MIB,
            "cpu/cpu.cfs_quota_us": 100000,
            "cpu/cpu.cfs_period_us": 50000,
        },
    ],
    ids=["v2", "v2 ancestor", "v1"],
)
def test_cgroup_limits_bound_the_cores_and_the_buffers(write_cgroups, files):
    write_cgroups(files)
    assert resources.count_cores() == 2
    assert size_buffer(load_config(None, ["model.stages=4", "cluster.replicas=2"]), 1000) == (32 * MIB, None)
    cluster_config = load_config(None, ["model.stages=4", "cluster.store=etcd://localhost:2379/job"])
    assert size_buffer(cluster_config, 1000) == (256 * MIB, None)


@pytest.mark.parametrize(
    "files", [{}, {"membership": "1:cpu:/", "cpu/cpu.cfs_quota_us": -1, "cpu/cpu.cfs_period_us": 1}]
)
def test_machine_is_the_limit_without_a_quota(write_cgroups, files):
    write_cgroups(files)
    assert (resources.count_cores(), resources.read_memory_limit()) == (64, psutil.virtual_memory().total)
