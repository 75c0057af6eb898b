# 1083: an outage of the HTTP server failed a job with signed shard URLs

- **Found by** a model-run test of the fixes.
- **Symptom.** The job failed with a false "no file matches". The fix of bug 877 caused it.
- **Cause.** The `?` made the URL a pattern, and fsspec's `exists` and `glob` swallow the server's error.
- **Fix.** Only `*` is a wildcard in an HTTP URL.
- **Test.** `test_signed_url_is_no_pattern_even_if_its_server_does_not_answer` in `tests/unit/test_tar_shards.py`.
- **Cost.** None.
