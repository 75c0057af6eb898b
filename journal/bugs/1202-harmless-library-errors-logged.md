# 1202: workers log routine events of libraries as errors and warnings

**Found by** model-run testers of the core. One worker logged a `ConnectionResetError` with a traceback at error level, and a job of 16 x 1 logged "Connection pool is full" 198 times in 4 minutes.

**Cause.** uvloop awaits its transport, and then the TLS handshake. If a dial is cancelled between the two and the peer has closed, nothing retrieves the handshake's error.
One process reproduces that at exactly one iteration of the loop; no further worker has shown it. The warning is urllib3's for more than 8 simultaneous requests to etcd.
They probably come from the store's threads of a process with many standbys, which was not traced.

**Fix.** The worker's log omits these two records. Any other unretrieved error is still logged.

**Test.** `test_log_omits_only_the_harmless_errors_of_libraries`. **Cost.** None expected, not measured.
