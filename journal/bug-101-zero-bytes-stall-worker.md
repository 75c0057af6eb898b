# Bug 101: a stream of zero bytes stalled a worker

- **Found by** the model-run `monitor` check (`zero_bytes_stall_worker`).
- **Symptom.** One connection without the secret nearly stopped a run.
- **Cause.** Every four zero bytes counted as a heartbeat, also before the handshake.
- **Fix.** A heartbeat before the end of the handshake closes the link. No peer sends one, and every other frame already
  either advanced the handshake or closed the link.
- **Test.** `tests/unit/test_unauthenticated_frames.py`.
- **Cost.** None.
