# Real models on running workers

The rule was designed in simulations at a fixed delay. This is its test through `kinetic train`, with
`benchmarks/real_models`, at commit 480e38d. Figures here are the CTC loss a
token on the test split, with the validation split in parentheses, on 8-core AMD EPYC machines.

## The tasks

Clean single digits are solved almost perfectly, so their held-out loss depends on a few clips (0.019 to 0.046 over three
seeds of `backprop` in 0.2.0). The corpus is therefore strings of 2 or 3 digits with noise. It does separate rules:
0.2.0's rule ends at 1.92 on the Conformer, where `backprop` reaches 0.10.

Learning rates come from one plain PyTorch process (AdamW, global norm clipped to 1, seed 10), by the validation loss:

| Task | Rate: validation loss | Chosen |
|---|---|---|
| wav2vec2, all layers | 3e-5: 0.272, 1e-4: 0.248, 2e-4 and 4e-4: 2.71 (only blanks) | 5e-5 |
| wav2vec2, attention and normalization | 1e-4: 0.235, 2e-4: 0.240, 4e-4: 0.223 | 2e-4, the middle of a flat range |
| whisper-base | 2.5e-5: 0.161, 5e-5: 0.189 and 0.152, 1e-4: 0.162 and 0.166, 2e-4: 0.185, 4e-4: 0.246, 8e-4: 1.86 | 1e-4 |
| Conformer | 1.25e-4: 0.304, 2.5e-4: 0.214 and 0.162, 5e-4: 0.154 and 0.140, 1e-3: 0.214, 2e-3: 0.472 | 5e-4 |

Second figures are seed 11. These sweeps predate the length buckets and the padding mask. `backprop` has no absolute clip
and tolerates higher rates on the Conformer: 0.108 (0.158) at 1e-3, and 0.104 (0.155) and 0.152 (0.177) at 2e-3.

The example freezes the feed-forward layers because of 0.2.0's engine: with all layers it made 0.4 steps a second and filled
19 GB of disk in 50 steps. bfloat16 autocast cuts a stage's forward and backward pass from 235 to 89 ms.

## Results in order

| Version | wav2vec2 | whisper-base | Conformer |
|---|---|---|---|
| `backprop`, final | 0.350, 0.304, 0.232 | 0.094, 0.102, 0.126 | 0.128, 0.106, 0.134 |
| Trust rule, 0.2.0's engine (b96e36b) | 0.478, 0.508, without a mask | 0.121, without a mask | 0.136, 0.144, 0.159 |
| New engine, heads of random weights trusted at once | 0.301, 0.274, 0.319 | 0.166, 0.129, 0.123 | 0.131, 0.144, **0.575** |
| Every stage held, normalized gradient (cb3155b) | 0.311, 0.289, 0.298 | not run | -, 0.145, 0.134 |
| K sized to the job, true gradients during the hold (82baf51) | 0.245, 0.268, 0.315 | 0.105, 0.081, 0.093 | 0.100, 0.089, 0.109 |

[staleness-limit.md](staleness-limit.md) has the gain of each of the last two changes. No constant of the rule was chosen on
whisper-base. It is not a perfectly blind test: its miss in the third row, and one run at K = 16, were known when the
smaller K was proposed from the other two tasks. Those two were examined on both splits and on the reported seeds.

Open: with all of wav2vec2's layers trained, at 5e-5 and seed 0, the default rule ended at 0.389 (0.300) and `backprop` at
0.285 (0.178). That gap is about as large as the spread of seeds, so it needs more of them. The rate 2e-4 was also a
bolder choice than its sweep showed: one of three later seeds of plain PyTorch collapsed at it.

## Wrong guesses

- **"The rule misses on wav2vec2 by 60%, because early stages have no trust."** The baseline predated the length buckets.
  Training batches then had no padding, held-out batches had much, and the example had no attention mask. Under the same
  conditions `backprop` ended at 0.423 and the rule at 0.438. Equal training losses gave it away. The example now masks
  padding, and held-out clips are bucketed too.
- **"It still misses by 25%."** That compared three seeds with the one seed of `backprop` that had finished, which was its best.
  Its seeds span 0.232 to 0.350, so a single run of this task decides nothing below 30%.

## Variants of the rule on wav2vec2

One run each, at a delay of about 30 steps, against 0.301 (0.250) for seed 0. H applies true gradients during the head's
warm-up. All differences but the collapse are within the spread of seeds.

| Change | Seed 0 | Other seeds |
|---|---|---|
| No look-ahead | 0.267 (0.220) | |
| Full trust from a cosine of 0.05 instead of 0.2 | 0.245 (0.210) | |
| Learning rate 5e-4 | 0.273 (0.248) | |
| c = 1 / sqrt(1 + d / 4) | 0.254 (0.227) | |
| The same with H | 0.263 (0.201) | **0.642** (0.553) |
| c = 1 / sqrt(1 + 0.06 d) with H | 0.278 (0.199) | |
| c = 1 / sqrt(1 + d), cosine 0.1 and H, on cb3155b | 0.239 (0.208) | 0.265 (0.218), 0.355 (0.339) |

A larger weight for late gradients helps most seeds and ruins some, so c stayed. Trust is about 0.05, 0.2, 0.45 and 1 at
stages 0, 1, 3 and 5 throughout a run.

## A 12-stage Conformer that every system can train

The timed task needs clips of one length, because `torch.distributed.pipelining` needs
one shape. Validation losses of plain PyTorch, at several rates each:

| Model and data | Result |
|---|---|
| Padded with noise to 1.6 s; LayerNorm in the convolution module, to suit small microbatches | 2.0 to 4.0; the default rule 1.70. A short run showed the space token taking the blank's role. |
| The same without the normalization after each block | 1.67 to 3.4 |
| At least 90% speech, LayerNorm | 1.77 and 2.32 |
| At least 90% speech, BatchNorm, no normalization after each block | **0.171** |

Width 256 took the best pipeline 0.53 s a step, too long for repeats, so the width is 144. Seconds for 150,000 frames with
LayerNorm, as clips a microbatch x microbatches a step:

| Schedule | 4 x 2 | 2 x 4 | 1 x 8 | 1 x 12 | 2 x 8 |
|---|---|---|---|---|---|
| GPipe | 44.9 | 34.0 | 40.7 | | |
| 1F1B | | | | 25.9 | |
| Interleaved zero bubble | | 31.8 | 28.5 | | 21.3 |

On the final task each side had two runs of 800,000 frames at the rate 0.001, which was not tuned:

| System | Step | Seconds | Validation loss |
|---|---|---|---|
| Default rule | 4 clips | 152 | 0.154 |
| Default rule | **8 clips** | 135 | 0.158 |
| Interleaved zero bubble | **2 x 4** | 138 | 0.173 |
| Interleaved zero bubble | 2 x 8 | 106 | 0.206 |

On two 8-core machines, 800,000 frames then took the default rule 130 s, and 184 s under moving lag. The PyTorch pipeline took 165 and
358 s, `backprop` 259 and 392 s, and one plain process with 8 threads 166 s. Later results are in `benchmarks/real_models/README.md`.

## A target loss for the Conformer

The job grew to 2,022,400 frames, so that every run lasts two minutes. Tuning runs with seed 10, test (validation) loss:

| System | Clips a step, rate | Loss |
|---|---|---|
| Plain PyTorch | **8, 0.001** | 0.040 (0.118) |
| | 16, 0.0015; 16, 0.003 | 0.059 (0.124); 0.071 (0.124) |
| | 32, 0.002 | 0.067 (0.144) |
| Plain PyTorch, 3 blocks | 8, 0.002 | 0.058 (0.125) |
| Default rule, without and with moving lag | **8, 0.001** | 0.041 (0.111); 0.043 (0.103) |

The validation split barely separates these runs, so the target was set on the test split, at 0.05, before any reported seed ran. The reported
seeds therefore share their held-out clips with the tuning. Steps of 16 clips save the pipeline 23% of its time a frame and end 47% higher, so it kept 8.

**The controls do not hold.** The shallow model's miss with seed 10 was taken as enough. With seed 0 it ended at 0.042, and heads alone at
0.040. Six speakers saying ten words need neither depth nor true gradients. A harder corpus is needed for that claim.
