# 1501: trial steps overwrote the file that a hook had saved (fixed for resumes)

- **Found by** a model-run tester of the fix of bug 298, which caused it. No release had it.
- **Symptom.** A hook saved its moving average every 10 steps, by an unregistered counter. Running `train` again on the finished job replaced that file with trial weights, which differed by up to 0.07. 0.4.0 keeps it.
- **Cause.** The checks of each start set such a counter to its final value and to each integer that the hook refers to, and so ran the hook's periodic action.
- **Fix.** Only a new job makes these steps.
- **Rejected.** An audit hook cannot block the writes, because `torch.save` opens its file in C++. Without the steps, a late milestone would silently give wrong weights again.
- **Test.** `test_resume_keeps_the_file_that_a_hook_has_saved` in `tests/unit/test_trial_step_effects.py`. The finished job keeps its file again.
- **Cost.** A counter that an edit adds at a resume is checked only by the first five steps, as in 0.4.0 (bug 298).
- **Open.** A new job still runs the action at start, so the file has trial weights until the hook first saves it (xfail in the same file). A counter in `stateful` is not advanced.
