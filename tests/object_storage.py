"""A real S3-compatible server on loopback for tests: SeaweedFS with one bucket and one access key."""

import json
import os
import shutil
import subprocess

import pytest
import s3fs

from tests.cluster.support import wait_until
from tests.etcd import HOST, reserve_port

BUCKET = "bucket"
_PORT_OPTIONS = [f"-{name}.port{suffix}" for name in ("master", "volume", "filer", "s3") for suffix in ("", ".grpc")]


class ObjectStorage:
    """Skips the calling test if SeaweedFS is not installed. A client needs the variables in `environment`."""

    def __init__(self, directory):
        if shutil.which("weed") is None:
            pytest.skip("weed is not on PATH (conda-forge: seaweedfs)")
        directory.mkdir(parents=True)
        self._directory, self._process = directory, None
        self._reservations = {option: reserve_port() for option in _PORT_OPTIONS}
        endpoint = f"http://{HOST}:{self._reservations['-s3.port'].getsockname()[1]}"
        self.environment = {
            "AWS_ENDPOINT_URL": endpoint,
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        credentials = [{"accessKey": "test-key", "secretKey": "test-secret"}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        self.client = s3fs.S3FileSystem(
            key="test-key", secret="test-secret", endpoint_url=endpoint, use_listings_cache=False
        )

    def __enter__(self):
        ports = [f"{option}={item.getsockname()[1]}" for option, item in self._reservations.items()]
        options = [f"-ip={HOST}", f"-ip.bind={HOST}", "-master.telemetry=false", "-master.peers=none", "-dir=."]
        options += ["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-volume.max=32", "-volume.minFreeSpace=0"]
        with (self._directory / "weed.log").open("ab") as log:
            self._process = subprocess.Popen(
                ["weed", "server", *ports, *options, "-master.volumeSizeLimitMB=256"],
                cwd=self._directory,
                env=os.environ | {"GOMAXPROCS": "2"},
                stdout=log,
                stderr=log,
            )
        try:
            wait_until(self._is_writable, (self._directory / "weed.log").read_text)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self._process.kill()
        self._process.wait()
        for reservation in self._reservations.values():
            reservation.close()

    def list_names(self, prefix):
        return sorted(path.removeprefix(f"{BUCKET}/{prefix}/") for path in self.client.find(f"{BUCKET}/{prefix}/"))

    def _is_writable(self):
        assert self._process.poll() is None, (self._directory / "weed.log").read_text()
        try:
            self.client.makedirs(BUCKET, exist_ok=True)
            self.client.pipe(f"{BUCKET}/ready", bytes(65536))
        except Exception:
            return False
        return True
