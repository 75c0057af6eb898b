"""Authentication of a new connection, without I/O.

1. The acceptor sends a random nonce, which is all that an unauthenticated peer ever receives.
2. The dialer sends a `Hello` with a nonce of its own, and an HMAC over that hello and the acceptor's nonce.
3. The acceptor verifies it and replies in the same form.

The HMAC key is the run's secret. Each HMAC also covers the sender's role, against reflection, and the acceptor's
socket address, so that a process which took over a dead worker's port cannot relay a handshake to a live worker.
Without a secret the key is empty, and authentication is left to TLS.
"""

import hmac
import secrets

import msgspec

from kinetic.network.framing import PeerError

WIRE_VERSION = 9
HANDSHAKE_FRAME_BYTES_MAX = 1024
_NONCE_BYTES = 16


class _Versioned(msgspec.Struct, array_like=True):
    wire_version: int


class Hello(_Versioned):
    run_id: str
    nonce: bytes
    address: str  # at which the sender accepts links; empty for a client
    resume_id: str  # two workers must have the same; a client outlasts a resume


class Handshake:
    def __init__(
        self,
        run_id: str,
        secret: bytes | None,
        acceptor_address: str,
        *,
        is_dialer: bool,
        own_address: str = "",
        resume_id: str = "",
    ) -> None:
        self._run_id, self._own_address, self._resume_id = run_id, own_address, resume_id
        self.peer_address = ""
        self._secret = secret or b""
        # Secrets are used on loopback only. Between machines, address translation may change the socket address.
        self._acceptor_address = acceptor_address if secret else ""
        self._is_dialer = is_dialer
        self.nonce = secrets.token_bytes(_NONCE_BYTES)
        self._peer_nonce: bytes | None = None
        self.is_complete = False

    def process_frame(self, body: memoryview) -> tuple[bytes, bytes] | None:
        """Consume one frame and return the reply, if any. Raise PeerError or a decoding error if it is invalid."""
        if self._is_dialer and self._peer_nonce is None:
            self._peer_nonce = msgspec.msgpack.decode(body, type=bytes)
            return self._sign_hello()
        encoded_hello, proof = msgspec.msgpack.decode(body, type=tuple[bytes, bytes])
        if not hmac.compare_digest(proof, self._compute_proof(encoded_hello, self.nonce, not self._is_dialer)):
            raise PeerError("the peer does not have this run's secret")
        if (wire_version := msgspec.msgpack.decode(encoded_hello, type=_Versioned).wire_version) != WIRE_VERSION:
            raise PeerError(f"the peer has wire version {wire_version}, expected {WIRE_VERSION}")
        hello = msgspec.msgpack.decode(encoded_hello, type=Hello)
        if hello.run_id != self._run_id:
            raise PeerError(f"the peer has run id {hello.run_id!r}, expected {self._run_id!r}")
        if hello.address and self._own_address and hello.resume_id != self._resume_id:
            raise PeerError(
                "one of the two workers is still starting, or was started before the job's last resume or recovery"
            )
        self.is_complete = True
        self._peer_nonce, self.peer_address = hello.nonce, hello.address
        return None if self._is_dialer else self._sign_hello()

    def is_valid_for(self, resume_id: str) -> bool:
        """Return whether it would have the same result now that this process has `resume_id`."""
        has_client = self.is_complete and not (self.peer_address and self._own_address)
        return has_client or resume_id == self._resume_id

    def _sign_hello(self) -> tuple[bytes, bytes]:
        encoded_hello = msgspec.msgpack.encode(
            Hello(WIRE_VERSION, self._run_id, self.nonce, self._own_address, self._resume_id)
        )
        return encoded_hello, self._compute_proof(encoded_hello, self._peer_nonce, self._is_dialer)

    def _compute_proof(self, encoded_hello: bytes, verifier_nonce: bytes | None, is_from_dialer: bool) -> bytes:
        transcript = msgspec.msgpack.encode((is_from_dialer, self._acceptor_address, verifier_nonce, encoded_hello))
        return hmac.digest(self._secret, transcript, "sha256")
