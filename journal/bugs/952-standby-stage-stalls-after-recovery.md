# 952: a stage that ran on a standby stalls after a recovery

**Found by** a model-run tester of the core.

**Symptom.** A job of 4 x 1 trained on with one dead machine. After etcd was emptied and rebuilt, no process led that stage.

**Cause.** A standby claimed only the term of a leader that it had heard, since the stage's own machines may merely be later. A recovered record has no leader.

**Fix.** A standby claims a recovered record that has a commit and has stayed vacant for 8 failure timeouts. A machine that is later takes the stage over, as from any standby.

**Test.** `test_standby_continues_a_stage_without_a_machine_after_a_recovery`. **Cost.** One more handover for a machine that is that late.
