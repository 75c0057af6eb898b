# Bug 446: a drain ended during a pass that held the interpreter lock

- **Found by** an independent, model-run check of the fix of bug 56.
- **Symptom.** In 4 of 6 stops the last stage saved one more step, and the resumed weights differed by up to 4e-4.
- **Cause.** That worker sent no reports, so the drain took it for dead.
- **Fix.** A drain without progress probes the awaited workers, and a busy one counts as progress.
- **Test.** `test_drain_waits_for_a_pass_that_holds_the_interpreter_lock`.
- **Cost.** A stop waits for such a pass too, within the drain's 40 failure timeouts.
