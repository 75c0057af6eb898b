# 1502: `prepare` refused complete MP3 files with a large tag

- **Found by** a model-run tester of the fix of [1421](1421-estimated-duration-refused.md), which missed this case. No release had it.
- **Symptom.** Of 264 rows with true durations and those of FFmpeg, soundfile and Lhotse, 22 were refused as truncated. All were MP3 files without a Xing header and with an ID3v2 tag of 40 kB, as for a cover picture. 0.4.0 accepts them.
- **Cause.** libsndfile's estimate, which Lhotse also reports, counts the tag's bytes as audio.
- **Fix.** That estimate is accepted too. A cut file is still refused.
- **Test.** `test_complete_mp3_with_a_large_tag_is_valid_with_the_duration_of_libsndfile` in `tests/unit/test_prepare_alignment.py`. All 264 rows are accepted again.
- **Cost.** A cut that removes as many bytes as the tag has, within 1.2 s or 2%, is not detected.
