# Bug 114: a second Ctrl-C hung `prepare`

- **Found by** the model-run `connectors` check (`prepare_hangs_on_second_interrupt`).
- **Symptom.** The command and its pool slept until another signal arrived.
- **Cause.** The second interrupt ended `executor.shutdown` before the processes had their stop message.
- **Fix.** The shutdown runs in another thread, which gets no `KeyboardInterrupt`.
- **Test.** `tests/unit/test_prepare_interrupts.py`.
- **Cost.** None. The command still waits for its running tasks.
