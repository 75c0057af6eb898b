# Bug 386: a replay added to the counter of a module-level object

- **Found by** an independent, model-run check of the fix of bug 375.
- **Symptom.** When a worker led for a second time, the rate jumped, and was 0 for the last 300 of 1,500 steps. It was never released.
- **Cause.** Only variables behind a global name were rewound, but this hook was a method of the surviving object.
- **Fix.** A process records the first values of its hooks' variables by the identity of the object that holds them. It rewinds those
  whose object has survived, including lists, tensors and added items.
- **Test.** `test_module_level_state_continues_when_a_worker_leads_again`.
- **Cost.** The objects of a process's newest rate hooks stay in memory, with the optimizer if one has it as an attribute or an item.
