# 930: normalization slowed a model whose gradient grows

**Found by** the quality suite's `documents` task. It was held out until then, and is now a tuning task, as is `ratings_radam`. Three new tasks replace them.

**Symptom.** A mean of word embeddings ended at 1.08 to 1.14 times backpropagation's loss with the default AdamW.

**Cause.** While a gradient grows, AdamW's second moment lags and its steps are longer. The division by the usual norm removed that, although it exists for gradients that fall.

**Fix.** The reference norm grows with the peak of the usual norm. The task ends at 1.01, and the CTC task, which needs the normalization, at 0.60.

**Test.** `test_normalization_keeps_the_growth_of_a_gradient`.

**Cost.** `optimizer/averages` has two more values. An earlier state takes its present norm as the peak, so its moments keep their scale.

**Wrong guess:** whitening suits no large table. Without it the task still ended at 1.05 to 1.07.
