# Bug 392: a resume ignored an edit of only a changing variable's initial value

- **Found by** an independent, model-run check of the fix of bug 375.
- **Symptom.** It trained on at 0.0015 instead of 0.00015. It was never released.
- **Cause.** The initial values of changing variables were not compared, because a global's differs in a process's second term.
- **Fix.** Those that may be rates are compared (bug 421), after the rewind of bug 386.
- **Test.** `test_a_replay_starts_from_an_edited_initial_value`.
- **Cost.** None.
- **Open,** as a part of bug 298 with `xfail` tests: another number, or a hook that cannot be replayed, keeps its saved value.
  An edit cannot be told from
  a timestamp, and starting anew for one restarts a sound schedule.
