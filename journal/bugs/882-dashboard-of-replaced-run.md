# 882: the dashboard advised deleting a new run's data

- **Found by** a model-run check of the dashboard in a browser.
- **Symptom.** After a run directory was deleted and trained in anew, the running dashboard's banner told the user to delete the new run's data directories.
- **Cause.** Clients got the message that is meant for a worker of the old run, and the dashboard never opened its location again.
- **Fix.** The dashboard opens the new run, with empty curves and events. Other clients say to start the command again. A worker's advice moves the directories instead of deleting them.
- **Test.** `test_page_shows_a_new_run_that_replaces_the_run_directory` and `test_store_of_another_run_gets_no_write`.
- **Cost.** None.
