"""A job's mutual TLS credentials: a private certificate authority and one certificate that all its machines share."""

import hashlib
import os
import secrets
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import NamedTuple

from kinetic.errors import ConfigError

CA_FILE_NAME = "ca.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"
_FILE_NAMES = (CA_FILE_NAME, CERTIFICATE_FILE_NAME, KEY_FILE_NAME)

# Validity does not depend on any machine's clock. To revoke credentials, create new ones.
_VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
_VALID_UNTIL = datetime(9999, 12, 31, tzinfo=UTC)


class TlsContexts(NamedTuple):
    server: ssl.SSLContext
    client: ssl.SSLContext


def create_credentials(directory: Path | str) -> None:
    """Write new credentials to `directory`. The authority's key is discarded, so it can sign nothing else."""
    directory = Path(directory)
    created_paths: list[Path] = []
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        for name, content in _generate_pem_files().items():
            path = directory / name
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if name == KEY_FILE_NAME else 0o644)
            created_paths.append(path)
            with os.fdopen(descriptor, "wb") as file:
                file.write(content)
                file.flush()
                os.fsync(descriptor)
    except OSError as error:
        for path in created_paths:
            path.unlink()
        if isinstance(error, FileExistsError):
            raise ConfigError(f"{error.filename} already exists; credentials are never overwritten.") from error
        raise ConfigError(f"Cannot write credentials to {directory}: {error}") from error


def load_tls_contexts(directory: Path) -> TlsContexts:
    """Return TLS 1.3 contexts that accept only peers whose certificate the authority in `directory` signed."""
    missing_names = [name for name in _FILE_NAMES if not os.access(directory / name, os.R_OK)]
    if missing_names:
        raise ConfigError(
            f"The credentials directory {directory} has no readable {', '.join(missing_names)}. "
            "Create the job's credentials once and copy the directory to every machine."
        )
    contexts = TlsContexts(
        server=_load_context(directory, ssl.PROTOCOL_TLS_SERVER),
        client=_load_context(directory, ssl.PROTOCOL_TLS_CLIENT),
    )
    contexts.server.num_tickets = 0  # Sessions are never resumed.
    try:
        _verify_handshake(contexts)
    except ssl.SSLError as error:
        raise ConfigError(
            f"{directory / CERTIFICATE_FILE_NAME} is not valid under {directory / CA_FILE_NAME}: {error}"
        ) from error
    return contexts


def compute_authority_digest(directory: Path) -> str:
    """Return a digest that identifies the credentials. It covers only the authority's public certificate."""
    certificates = load_tls_contexts(directory).client.get_ca_certs(binary_form=True)
    return hashlib.sha256(b"".join(certificates)).hexdigest()


def _load_context(directory: Path, protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False  # The certificate proves membership of the job, not a host name.
    context.verify_mode = ssl.CERT_REQUIRED
    try:
        context.load_verify_locations(directory / CA_FILE_NAME)
    except OSError as error:
        raise ConfigError(f"{directory / CA_FILE_NAME} is not a PEM certificate: {error}") from error
    try:
        # The empty password makes an encrypted key fail instead of prompting.
        context.load_cert_chain(directory / CERTIFICATE_FILE_NAME, directory / KEY_FILE_NAME, password="")
    except OSError as error:
        raise ConfigError(
            f"{directory / CERTIFICATE_FILE_NAME} and {directory / KEY_FILE_NAME} are not a PEM certificate and its "
            f"unencrypted key: {error}"
        ) from error
    return context


def _verify_handshake(contexts: TlsContexts) -> None:
    """Run a handshake in memory, so that files from different jobs fail at start and not on every connection."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = contexts.client.wrap_bio(to_client, to_server)
    server = contexts.server.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server, client, server):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()


def _generate_pem_files() -> dict[str, bytes]:
    # Imported here because workers never create credentials, and each import costs memory in every process.
    from cryptography import x509
    from cryptography.hazmat.primitives import hashes, serialization
    from cryptography.hazmat.primitives.asymmetric import ec

    ca_key, member_key = ec.generate_private_key(ec.SECP256R1()), ec.generate_private_key(ec.SECP256R1())
    ca_name = f"Kinetic job {secrets.token_hex(8)}"

    def sign_certificate(common_name: str, key: ec.EllipticCurvePrivateKey) -> bytes:
        certificate = (
            x509.CertificateBuilder()
            .subject_name(x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, common_name)]))
            .issuer_name(x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, ca_name)]))
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(_VALID_FROM)
            .not_valid_after(_VALID_UNTIL)
            .add_extension(x509.BasicConstraints(ca=key is ca_key, path_length=None), critical=True)
            .sign(ca_key, hashes.SHA256())
        )
        return certificate.public_bytes(serialization.Encoding.PEM)

    return {
        CA_FILE_NAME: sign_certificate(ca_name, ca_key),
        CERTIFICATE_FILE_NAME: sign_certificate("Kinetic job member", member_key),
        KEY_FILE_NAME: member_key.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        ),
    }
