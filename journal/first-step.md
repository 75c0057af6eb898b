# The time to the first step

**Problem.** The first step of a PyTorch job came 33 to 65 s after the command, against 4 to 11 s in plain PyTorch. The goal was a difference of at most 10 s. **It is not met.**

Everything ran in sequence. For whisper-tiny on one busy core, a profile has 11 s of imports, 20 s of passes for the model's checks, and 7 s of passes over the data. Then the
supervisor imported PyTorch and compiled the kernels, and each worker imported the user's libraries and built its stage. For a Conformer with augmentation, 15 of 27 s are passes over the data.

Two changes were made. The supervisor starts with the command, so its imports and the compiler overlap the checks. The checks of a model above 4 million parameters use up to 8 threads, and
summarize large tensors with fewer copies.

These are seconds until every stage has stepped, in three alternating runs of `kinetic train` with 4 stages, on 8 cores each of an AMD EPYC. The host was busy during the second runs.

| Recipe | Plain, 1 thread; 8 threads (medians of six) | Before | After |
|---|---|---|---|
| whisper-tiny | 13; 8 | 53, 58, 54 | 37, 49, 46 |
| distilgpt2, tied | 10; 7 | 61, 65, 54 | 34, 46, 41 |
| Conformer, which only the first change affects | 4; 4 | 27, 29, 23 | 22, 33, 28 |
| The same, with no compiled kernels | | 46, 51, 39 | 29, 46, 36 |
| The built-in model, with compiled kernels | | 3.3, 4.2, 3.4 | 3.4, 4.1, 4.1 |

We expected the early supervisor to save 3 s with compiled kernels too. The Conformer's runs do not show that. The gain of the threads was not measured alone.

| Not built | Why |
|---|---|
| Checks of the model and the data beside the first steps | The only way to the goal. The job record would get its probes and digests later, and a refused job would already have saved steps. |
| Forked readers for the data's passes | A data set with an open file would give wrong digests. |
| Importing Transformers before the workers are forked | The user's module may set `HF_HOME` before its import. |
| Compiling the kernels in several processes | The dense pass and the kernels that it calls are about half of the time. It is paid once on a machine. |
