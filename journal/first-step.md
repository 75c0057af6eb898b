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

## A second profile

These are processor seconds of the process that checks the job, from one sampled run of each recipe on two cores.

| Recipe | Imports | Passes of the model's checks | Passes over the data |
|---|---|---|---|
| whisper-tiny | 7 | 13 | 6 |
| distilgpt2 | 6 | 26 | 1 |
| Conformer | 4 | 2 | 11 |

The checks make about eleven forward and six backward passes through the model, and each has a fault that only it finds. No single term can go without losing one, so only overheads were removed:

| Change | Gain alone |
|---|---|
| The checking process gets the workers' allocator settings | distilgpt2: system time from 10.1 to 4.8 s, and the checks from 36.4 to 33.7 s. whisper-tiny: none in wall time. One run each. |
| The supervisor imports the back end and PyTorch's compiler during the checks. It used to learn from them whether the compiler is needed. | Those imports take 1.7 s. A CPU job without `torch.optim` pays for them too, in 70 MiB that its workers share. |
| The heads are checked on the same threads as the stages | Not measured alone. They took 3.3 s for distilgpt2. |

Seconds until every stage has stepped, in three alternating runs on **two** cores of a busy host. The four workers and the evaluator share them, so these times are longer than those above.

| Recipe | Plain, 2 threads | Before | After |
|---|---|---|---|
| whisper-tiny | 10.4, 9.5, 9.7 | 58.7, 56.2, 57.7 | 53.6, 56.9, 57.1 |
| distilgpt2 | 8.9, 8.9, 8.8 | 67.5, 65.3, 67.1 | 63.2, 61.3, 63.3 |
| Conformer | 5.1, 4.7, 4.8 | 31.4, 33.3, 31.1 | 29.2, 30.4, 30.2 |

So 1 to 4 s were gained. We had expected the workers' import of Transformers to be the largest term, but it takes 1.7 s beyond PyTorch's.

## Options that remain

| Not built | Why |
|---|---|
| Checks of the model and the data beside the first steps | The only way to the goal. The job record would get its probes and digests later, and a refused job would already have saved steps. |
| Keeping all freed memory in the checking process (`MALLOC_MMAP_MAX_=0`) | 3.6 s more for distilgpt2, but its peak rose from 3.0 to 3.4 GB, and the process lives on as the evaluator. |
| Fingerprints in float32 | At most 2.6 s for distilgpt2, and their rounding would use part of the tolerance. |
| Forked readers for the data's passes | A data set with an open file would give wrong digests. |
| Importing Transformers before the workers are forked | The user's module may set `HF_HOME` before its import. |
| Compiling the kernels in several processes | The dense pass and the kernels that it calls are about half of the time. It is paid once on a machine. |
