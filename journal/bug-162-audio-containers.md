# Bug 162: audio containers

- **Found by:** Leads of the model-run `connectors` check.
- **Symptom:** A segment at 27 s of raw AC-3 at 44.1 kHz was 254 samples late. Segments of chained Ogg were refused as
  truncated, and chained Vorbis gained 256 samples at a link. Truncated AVI, FLV and Matroska video was accepted.
- **Cause:** FFmpeg rounds AC-3 frame durations down, and gives a chain the times of one link. The sizes that those
  containers declare were not read.
- **Fix:** AC-3 times come from the frame count, each Ogg link is decoded as a file, and the declared sizes are compared.
  MPEG-TS, MPEG-PS, raw AC-3 and MP2 declare no size, but a clip without an end is invalid if MPEG-TS or AC-3 ends within a
  packet. A cut between packets gives a valid shorter stream, and cannot be detected (an `xfail` test). FFmpeg's flag for corrupt
  packets was tried, and marked 2 of 22 truncated files. MPEG-PS, MP2 and MP3 without a Xing header were at first exempt, because
  split files also end within a frame. They now get the same check, and the clip's end admits a split file. Of 280 cuts at
  random bytes, 279 were accepted before and 1 after. None of 192 whole files from LAME, Shine, TwoLAME and FFmpeg is refused.
  An exact comparison would refuse 6 of 16 from `shineenc`, which omits up to 3 bytes, so that many may be missing. A last frame
  is compared with the earlier frames of its bit rate, and passes if there are none.
  VOC block sizes are compared in files under 16 MiB.
- **Test:** `tests/unit/test_prepare_alignment.py`
- **Cost:** The page headers of each Ogg file are read once in each process. A segment of a chain decodes all audio before
  it. The header check of a 10 s MP3 file without a Xing header takes 0.9 ms, against 9.5 ms for decoding it.
