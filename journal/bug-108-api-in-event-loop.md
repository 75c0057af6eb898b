# Bug 108: the API failed inside an event loop

- **Found by** the model-run `monitor` check (`api_in_event_loop`).
- **Symptom.** In a notebook or a coroutine, `monitor_run` and `export_checkpoint` raised `RuntimeError` for a cluster's job.
- **Cause.** `Run._run_requests` started a second event loop in the caller's thread.
- **Fix.** It uses another thread if the caller's has a running loop. Otherwise it stays in that thread, where Ctrl-C cancels a fetch.
- **Test.** `test_result_of_a_cluster_is_exported_inside_an_event_loop` in `tests/cluster/test_run_results.py`.
- **Cost.** Inside an event loop, an interrupt waits for the current fetch.
