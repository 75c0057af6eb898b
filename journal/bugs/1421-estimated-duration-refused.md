# 1421: `prepare` refused complete AAC and MP3 files whose row had an estimated duration

- **Found by** a model-run tester of the fix of [162](162-stream-cut-between-packets.md), which caused it. No release had it.
- **Symptom.** With FFmpeg's durations in the manifest, `prepare` exited 1 on 12 raw AAC files that 0.4.0 accepts. A file of 10 s with 0.2 s of leading silence had the duration 11.6 s, and one with 1 s had 29.4 s.
- **Cause.** A stream that states no length is also one whose duration tools estimate from the bit rate of its first frames.
- **Fix.** A duration within 1.2 s or 2% of FFmpeg's estimate, or of the first frame's as in libsndfile, shows no truncation. A cut file has lower estimates, and is still refused.
- **Rejected.** Accepting any duration up to the highest estimate would accept most cuts of a file with leading silence. Other tools' estimates may still differ; such a row needs its duration removed.
- **Test.** `test_complete_stream_is_valid_with_a_duration_that_was_estimated_from_its_bit_rate` in `tests/unit/test_prepare_alignment.py`. The 12 files are accepted again.
- **Cost.** A file that would be refused is opened once more. Not measured.
