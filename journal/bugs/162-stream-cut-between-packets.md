# 162: `prepare` accepts a stream that states no length and is cut between packets (fixed in part)

- **Found by** the model-run `connectors` check; [bugs-audio-and-manifests.md](../bugs-audio-and-manifests.md) has the first fixes. It was then closed as a limit, because a plain decoder
  returns the same samples. That was wrong: the clip keeps the label of the whole recording, and most such cuts can be detected.
- **Cause.** Only the container's last packet was checked, and a `duration` without a start was ignored.
- **Fix.** An audio frame spans several packets of MPEG-TS and may span two of MPEG-PS, so their last MP2, MP3, AC-3 or AAC frame must be complete. A stream with neither a length nor an
  end-of-stream flag is invalid if its row's duration is over 1.2 s longer. A duration of over 20 times its length has another unit, and is ignored.
- **Result.** Of 40 consecutive cuts between packets, 15 to 33 are detected in MPEG-TS (five codecs, two rates) and 39 or 40 in MPEG-PS. Comparing the size in the last PES header
  detected the same numbers, and was not kept: the other cuts fall between PES packets.
- **Test.** `test_truncated_stream_is_invalid` and the three tests after it, in `tests/unit/test_prepare_alignment.py`.
- **Cost.** The header check of MPEG-TS and MPEG-PS without an end reads the whole file; not measured. A capture that stops within a frame needs its end in the manifest.
- **Open, with a proof.** Raw AC-3, MP2 and MP3 that are cut between frames (xfail), a container that is cut where a frame ends, and FFmpeg's Ogg without its flag, if the row has no duration.
  The first 500 frames of a longer AC-3 file have exactly the bytes of a complete file of 500 frames (`test_ac3_that_is_cut_between_frames_has_the_bytes_of_a_complete_recording`).
  A check of the file gives both one result, so it accepts the cut file or refuses the complete one.
