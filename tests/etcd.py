"""A real etcd cluster on loopback for tests.

with EtcdCluster(tmp_path, member_count=3) as cluster:
    store = cluster.open_store("job")  # or pass cluster.build_url("job") to a job file
    cluster.stop_member(0)
    cluster.start_member(0)
"""

import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import time
from base64 import b64encode
from datetime import UTC, datetime
from ipaddress import ip_address

import pytest
import urllib3
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from kinetic.storage.etcd_store import EtcdStore

HOST = "127.0.0.1"
STARTUP_TIMEOUT_SECONDS = 60


def reserve_port():
    """Return a socket that is bound to a free port and does not listen.

    While it is open, Linux assigns the port to nobody else, yet a server that sets SO_REUSEADDR can listen on it.
    """
    reservation = socket.socket()
    reservation.bind((HOST, 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation


def create_etcd_certificates(directory):
    """Write ca.pem, and a certificate.pem and key.pem that serve both etcd and its clients."""
    ca_key, key = ec.generate_private_key(ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())
    # With authentication enabled, the gateway refuses client certificates that have a common name.
    ca_name, name = x509.Name.from_rfc4514_string("O=Test authority"), x509.Name.from_rfc4514_string("O=Test")
    signing_usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
    for file_name, subject, subject_key, extension in [
        ("ca.pem", ca_name, ca_key, signing_usage),
        ("certificate.pem", name, key, x509.SubjectAlternativeName([x509.IPAddress(ip_address(HOST))])),
    ]:
        certificate = (
            x509.CertificateBuilder()
            .subject_name(subject)
            .issuer_name(ca_name)
            .public_key(subject_key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(datetime(2000, 1, 1, tzinfo=UTC))
            .not_valid_after(datetime(2200, 1, 1, tzinfo=UTC))
            .add_extension(x509.BasicConstraints(ca=subject_key is ca_key, path_length=None), critical=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(subject_key.public_key()), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(ca_key.public_key()), critical=False)
            .add_extension(extension, critical=False)
            .sign(ca_key, hashes.SHA256())
        )
        (directory / file_name).write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
    (directory / "key.pem").write_bytes(
        key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )


class EtcdCluster:
    """Skips the calling test if etcd is not installed. With `password`, clients must log in as "root"."""

    def __init__(self, directory, member_count=1, *, uses_tls=False, password=None, extra_arguments=()):
        if shutil.which("etcd") is None:
            pytest.skip("etcd is not on PATH (Debian and Ubuntu: apt-get install etcd-server)")
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.uses_tls = uses_tls
        self.password = password
        self.extra_arguments = list(extra_arguments)
        self.processes = {}
        self._reservations = [reserve_port() for _ in range(2 * member_count)]
        ports = [reservation.getsockname()[1] for reservation in self._reservations]
        self.client_ports, self.peer_ports = ports[:member_count], ports[member_count:]
        self.store_options = {}  # keyword arguments for EtcdStore
        context = None
        if uses_tls:
            create_etcd_certificates(directory)
            self.store_options = {
                f"{name}_file": str(directory / f"{name}.pem") for name in ("ca", "certificate", "key")
            }
            context = ssl.create_default_context(cafile=directory / "ca.pem")
            context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        if password is not None:
            self.store_options |= {"username": "root", "password": password}
        self._headers = {}
        self._pool = urllib3.PoolManager(ssl_context=context, retries=False, timeout=60)

    def __enter__(self):
        try:
            for index in range(len(self.client_ports)):
                self.start_member(index)
            self.wait_until_healthy()
            if self.password is not None:
                self.enable_authentication()
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info):
        self.close()

    def close(self):
        for index in list(self.processes):
            self.stop_member(index)
        for reservation in self._reservations:
            reservation.close()
        self._pool.clear()

    def build_url(self, job_name="job"):
        endpoints = ",".join(f"{HOST}:{port}" for port in self.client_ports)
        return f"{'etcds' if self.uses_tls else 'etcd'}://{endpoints}/{job_name}"

    def open_store(self, job_name="job", **options):
        return EtcdStore(self.build_url(job_name), **{"timeout_seconds": 20, **self.store_options, **options})

    def enable_authentication(self):
        self._headers = {}
        self.post_request("auth/user/add", {"name": "root", "password": self.password})
        self.post_request("auth/role/add", {"name": "root"})
        self.post_request("auth/user/grant", {"user": "root", "role": "root"})
        self.post_request("auth/enable", {})
        self.log_in()

    def log_in(self):
        response = self.post_request("auth/authenticate", {"name": "root", "password": self.password})
        self._headers = {"Authorization": response["token"]}

    def add_user(self, name):
        """Add a user, with the cluster's password, who may read and write only Kinetic's keys."""
        key, range_end = (b64encode(text).decode() for text in (b"/kinetic/", b"/kinetic0"))
        permission = {"permType": "READWRITE", "key": key, "range_end": range_end}
        for path, request in [
            ("auth/role/add", {"name": name}),
            ("auth/role/grant", {"name": name, "perm": permission}),
            ("auth/user/add", {"name": name, "password": self.password}),
            ("auth/user/grant", {"user": name, "role": name}),
        ]:
            self.post_request(path, request)

    def start_member(self, index):
        """Start a member on its previous data, without waiting for it."""
        peer_urls = [f"http://{HOST}:{port}" for port in self.peer_ports]
        arguments = [
            f"--name=member{index}",
            f"--data-dir={self.directory / f'member{index}'}",
            f"--listen-client-urls={self._build_client_url(index)}",
            f"--advertise-client-urls={self._build_client_url(index)}",
            f"--listen-peer-urls={peer_urls[index]}",
            f"--initial-advertise-peer-urls={peer_urls[index]}",
            "--initial-cluster=" + ",".join(f"member{number}={url}" for number, url in enumerate(peer_urls)),
            *self.extra_arguments,
        ]
        if self.uses_tls:
            arguments += [
                "--client-cert-auth",
                f"--trusted-ca-file={self.store_options['ca_file']}",
                f"--cert-file={self.store_options['certificate_file']}",
                f"--key-file={self.store_options['key_file']}",
            ]
        environment = {name: value for name, value in os.environ.items() if not name.startswith("ETCD_")}
        if os.uname().machine == "aarch64":
            environment["ETCD_UNSUPPORTED_ARCH"] = "arm64"  # required by etcd 3.4
        with (self.directory / f"member{index}.log").open("ab") as log:
            self.processes[index] = subprocess.Popen(["etcd", *arguments], stdout=log, stderr=log, env=environment)

    def stop_member(self, index):
        process = self.processes.pop(index)
        process.kill()
        process.wait()

    def save_data(self, directory):
        """Copy the data of a sole member, which is frozen meanwhile, so that the copy is like one after a crash."""
        self.pause_member(0)
        shutil.copytree(self.directory / "member0", directory, dirs_exist_ok=True)
        self.resume_member(0)
        return directory

    def replace_data(self, directory):
        """Restart a sole member with the data that `save_data` has copied to `directory`, or for None without data."""
        self.stop_member(0)
        shutil.rmtree(self.directory / "member0")
        if directory:
            shutil.copytree(directory, self.directory / "member0")
        self.start_member(0)
        self.wait_until_healthy()

    def pause_member(self, index):
        self.processes[index].send_signal(signal.SIGSTOP)
        os.waitpid(self.processes[index].pid, os.WUNTRACED)

    def resume_member(self, index):
        self.processes[index].send_signal(signal.SIGCONT)

    def wait_until_healthy(self):
        """Wait until every started member serves quorum reads."""
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        for index, process in self.processes.items():
            while not self._is_healthy(index):
                if process.poll() is not None or time.monotonic() > deadline:
                    log_tail = (self.directory / f"member{index}.log").read_text()[-2000:]
                    raise RuntimeError(f"etcd member {index} is not healthy:\n{log_tail}")
                time.sleep(0.05)

    def post_request(self, path, request, index=0):
        """Call the JSON gateway of one member, as root once authentication is enabled."""
        url = f"{self._build_client_url(index)}/v3/{path}"
        response = self._pool.request("POST", url, json=request, headers=self._headers)
        if response.status != 200:
            raise RuntimeError(f"{path} returned HTTP {response.status}: {response.data!r}")
        return response.json()

    def _is_healthy(self, index):
        try:
            response = self._pool.request("GET", f"{self._build_client_url(index)}/health", timeout=2)
            return response.status == 200 and json.loads(response.data)["health"] == "true"
        except urllib3.exceptions.HTTPError:
            return False

    def _build_client_url(self, index):
        return f"{'https' if self.uses_tls else 'http'}://{HOST}:{self.client_ports[index]}"
