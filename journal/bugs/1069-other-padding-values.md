# 1069: float inputs, and labels with another `ignore_index`, were padded with 0

- **Found by** a model's reading of the fix of [1060](1060-extra-inputs-padded-with-zero.md).
- **Symptom.** Without `collate`, a loss with `ignore_index=-1` or 255 scored the padding as class 0, and an additive attention mask left it unmasked.
- **Cause.** The [trial](../label-padding.md) knew only -100 and True.
- **Fix.** It also tries the first four constants that the loss passes as `ignore_index` or compares a tensor with. A float input whose values are 0 or very low is tried with -10,000.
- **Wrong guess.** Fewer affected outputs do not prove a mask: an event indicator that is 0 in the probed examples saturates a `tanh` or a GRU in the same way. So the value must also
  reach a softmax or an attention function, and twice the value must give the same outputs. With -inf, the padded rows of a square mask would be NaN.
- **Test.** `tests/unit/test_extra_input_padding.py`. The inputs that are values, and keep 0, are among its programs.
- **Cost.** At start, up to 15 more passes on the CPU for each such array. The data digests are unchanged.
