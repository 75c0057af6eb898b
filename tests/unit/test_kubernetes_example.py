"""The Kubernetes manifest against the command line, the job file's schema and the rules for volume permissions."""

from pathlib import Path

import pytest
import typer.main

from kinetic.cli import app
from kinetic.config import load_config

yaml = pytest.importorskip("yaml")
MANIFEST_PATH = Path(__file__).parents[2] / "examples" / "kubernetes" / "workers.yaml"
OBJECTS = {item["kind"]: item for item in yaml.safe_load_all(MANIFEST_PATH.read_text())}


@pytest.mark.parametrize(
    ("kind", "expected_command", "directory_option"),
    [("StatefulSet", "worker", "data_directory"), ("Job", "monitor", "output_directory")],
)
def test_pod_can_read_its_job_and_write_to_a_persistent_volume(tmp_path, kind, expected_command, directory_option):
    pod = OBJECTS[kind]["spec"]["template"]["spec"]
    (container,) = pod["containers"]
    mounts = {mount["mountPath"]: mount["name"] for mount in container["volumeMounts"]}
    volumes = {volume["name"]: volume for volume in pod["volumes"]}
    claims = [claim["metadata"]["name"] for claim in OBJECTS[kind]["spec"].get("volumeClaimTemplates", [])]
    claims += [name for name, volume in volumes.items() if "persistentVolumeClaim" in volume]

    _, name, *arguments = container["command"]
    options = typer.main.get_command(app).commands[name].make_context(name, arguments).params
    assert name == expected_command and mounts[str(options[directory_option])] in claims

    job_file = Path(options["job_file"])
    assert volumes[mounts[str(job_file.parent)]]["configMap"]["name"] == OBJECTS["ConfigMap"]["metadata"]["name"]
    (tmp_path / job_file.name).write_text(OBJECTS["ConfigMap"]["data"][job_file.name])
    config = load_config(tmp_path / job_file.name)
    assert OBJECTS["StatefulSet"]["spec"]["replicas"] >= config.model.stages * config.cluster.replicas
    # The files of a secret belong to root and to the group fsGroup.
    assert volumes[mounts[config.cluster.credentials]]["secret"]["defaultMode"] == 0o440
    assert pod["securityContext"]["fsGroup"] and pod["securityContext"]["runAsUser"]
    if expected_command == "worker":  # Bug 858: a recursive chown at each mount looks like a restore.
        assert pod["securityContext"]["fsGroupChangePolicy"] == "OnRootMismatch"
