# Bug 428: a relay that held the interpreter lock stopped its stage

- **Found by** an independent, model-run test of the core.
- **Symptom.** Under tree reduction, the stage made no step during one 15 s pass of a relay.
- **Cause.** The group got another relay, but its pending sums stayed on the links to the old one, which remained open.
- **Fix.** A replica closes its link to a former relay that is overdue, and sends those sums again. The leader refuses a repeat.
- **Test.** `test_stage_trains_while_a_pass_of_its_relay_holds_the_interpreter_lock`.
- **Cost.** Those sums cross the network twice.
