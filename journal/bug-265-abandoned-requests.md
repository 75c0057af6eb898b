# Bug 265: abandoned requests moved the next cut to the end of a backlog

**Found by.** An independent, model-run check of the fix for bug 33.

**Symptom.** After eight requests that timed out, the next waited for 600 steps of a lagging stage instead of 30.

**Cause.** Each request got a later advance cut than the previous one, in case a stage had missed that.

**Fix.** While there is a backlog, a request reuses the unreached cut of an abandoned one. A first attempt also let
overlapping exports share it, which an existing test forbids. They keep distinct cuts, of which the leases allow two.
An exporter that cannot use it writes `rejected_cut` to the control record.

**Test.** `test_abandoned_requests_do_not_move_the_next_cut_to_the_end_of_the_backlog`.

**Also fixed.** Advance cuts were at least a quarter of `commit_seconds` apart, so a backlog that formed within one period had few. Now only the
commits' own duration limits them, to a quarter of the time.

**Cost.** One new field in the control record. While a backlog forms, up to 24 commits can come sooner than `commit_seconds`.

**Still open.** `tests/known_bugs/test_checkpoint_backlog.py` shows both variants.

- Each cut needs a commit, so slow commits leave larger gaps. Closing them would pause the first stage at each cut, although it must train through lag.
- A request after an exporter was killed by SIGKILL gets the next cut. A prototype waited until every other lease was renewed or had expired. It passed that
  test, but delayed such a request by four renewal periods even without a backlog. It also delayed every overlapping request, which
  `test_only_the_cut_of_an_abandoned_request_is_reused` forbids, so it was dropped.
