# 885: the first command printed nothing for 28 s

- **Found by** a model-run check of the README's first command on two cores.
- **Symptom.** It was silent for 28 s, and `status` later showed "up 4/4" for one replica.
- **Cause.** The first use compiles the kernels without a message. The column counted active standbys as replicas.
- **Fix.** The compiling process says so on stderr. The column counts only the stage's own replicas.
- **Test.** `test_a_first_use_compiles_without_importing_numba`, `test_standbys_do_not_count_as_replicas_that_are_up`.
- **Cost.** None expected, not measured.
