# 1060: the default collator padded every extra input with 0

- **Found by** a model's reading of the fixes of 961 and 967.
- **Symptom.** Without `collate`, a mask whose True means padding left the padding unmasked, unless its name ended in `padding_mask`. A second label array was trained on class 0 there.
- **Cause.** Only the labels had a trial of their padding value.
- **Fix.** That [trial](../label-padding.md#extra-inputs) covers the extra inputs. The job record keeps the result as `extra_padding`, which is optional on reading.
- **Test.** `tests/unit/test_extra_input_padding.py`.
- **Cost.** At start, up to six more passes on the CPU for each such input. The data digests are unchanged.
- **Not covered.** A mask of another sequence than the features that only a stage reads keeps 0. Float inputs and other ignored labels became [1069](1069-other-padding-values.md).
