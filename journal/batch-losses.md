# Losses and metrics that take the batch

## Problem

The adapter inferred the layout of the labels for every loss. Each counterexample added a guess, and three stayed open (400,
435, 466). Three more faults had the same cause, an assumption about the user's labels or functions: unshifted causal labels
trained the identity (477), any metric was averaged over batches (471: a macro F1 of 0.831 instead of 0.909), and id 0 was always
the blank (472).

## Decision

A function with a parameter `batch` gets all outputs and the collated labels, and returns a sum and a count. The data factory
then skips its own interpretation of the labels (`keeps_labels`). Two guesses became refusals that name this form: the lengths
of (sources, time) targets, and the targets of a model that accepts one length. The measurement of denominators is unchanged.

The source grew by about 600 lines, because the guesses were short and a head for arbitrary outputs is not. After 40
one-process steps, the attention, recipe, CTC and dense examples have the same weights and loss as in 0.3.1, bit for bit.

## Options

Only the chosen ones were built; the reasons against the others are arguments, not measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Labels of a data factory | Uninterpreted, once the model's factory has shown that its loss takes the batch | Interpreting them and keeping a copy. That still refuses multi-hot labels, padding with -1 and four dimensions. The price of the choice: the data's digests can differ between the two forms, so a run that changes between them compares its data in the previous form, and then reads it again for new digests (545). |
| The count at earlier stages | An estimate: the size of the batch with the most constant ratio to the dry run's counts. The true count returns with the gradient, as a measured denominator does. | Calling the loss at stage 0, which costs a loss for each batch and needs the outputs' shapes. |
| The head | It imitates each output's shape, and takes the time axis from the batch axis that always had its size. | Requiring `create_head`, which would make the remedy for a refusal harder than the refused program. |
| Causal labels | Refused, if the labels equal an input token and changing that token changes its output. `compute_causal_lm_loss` is the one-line remedy. | Shifting by default, which is wrong for an autoencoder of tokens. Comparing labels and inputs alone, which refuses a model that shifts its own input. |
| A target's axis of size 1 | Call the function with both shapes. Take the one that neither raises nor broadcasts; if both run and differ, the collated one if it matches the outputs; else refuse. | Rotating the targets to see whether the function pairs them (466 defeats it). Always the collated shape: `MSELoss` on (rows, 1) against (rows,) would become silently wrong. Always the outputs' shape: so would a NumPy metric of `outputs[:, 0]`. |
| A metric that returns a number | Keep the rows and call it once on all of them. Past 512 MiB, continue only if it is a mean so far. | Testing for a mean in the dry run: an untrained model's F1 can be constant. |
| The blank | That of the loss's recorded CTC call, plus the offset that the loss applies to the ids | A setting, which could contradict the loss |

Joining the held-out batches is wrong for a metric that scores padding or reads a stage's attribute. So the first batch and the most
padded one are evaluated again from the joined rows, and if either changes, the mean over batches is reported as before.

## Checks

- `tests/unit/test_contract_losses.py` compares each program's SGD step and held-out values with plain PyTorch on one batch.
- TorchMetrics 1.9.0 gave the whole set's value in 23 of 23 programs: F1, AUROC, a collection, a composition, a wrapper in a lambda,
  SI-SNR of unequal clips, and five regression metrics with three pairs of shapes.
- A GPT-2 with `DataCollatorForLanguageModeling(mlm=False)`, trained and then restored, reported 9.9675, as the exported model's own loss is.

## Mistakes

- At first, a count of 0 on the whole held-out set was an error. A loss of hard examples reaches that by learning, so it reports 0.
- The decoder of `word_error_rate` skipped token 0 as the blank. With the blank last, a word separator at id 0 would have been missed.
