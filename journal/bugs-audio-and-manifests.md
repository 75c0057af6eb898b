# Bugs: audio and manifests

**Common cause.** A container's timestamps or a manifest's conventions differed from what `prepare` assumed. Each entry describes
the code at the time of its fix.

## 67: segments after gap

- **Found by:** The model-run `connectors` check.
- **Symptom:** Segments got later audio.
- **Cause:** Samples were counted across a gap.
- **Fix:** Each recording is scanned for gaps, and a segment whose decoding crosses one is invalid.
- **Cost:** One scan for each file and process; MP3 is decoded whole.

## 82: clip in both splits

- **Found by:** The model-run `connectors` check.
- **Symptom:** A held-out clip was trained on.
- **Cause:** Clips were compared as written.
- **Fix:** They are compared after their headers resolve them. A tolerance of 0.25 s for all lengths merged distinct
  segments, so it applies only to open ends.
- **Cost:** None measured.

## 83: missing label

- **Found by:** The model-run `connectors` check.
- **Symptom:** `NA` became a class.
- **Cause:** Its spelling was not listed.
- **Fix:** It is refused, among names too unless `--label-type class` is set.
- **Cost:** That option, for a class with such a name.

## 84: ffmpeg input options

- **Found by:** The model-run `connectors` check.
- **Symptom:** Audio played at half speed.
- **Cause:** Options before `-i` were taken for output options.
- **Fix:** They must agree with the file's suffix, or the clip is invalid.
- **Cost:** None measured.

## 96: kaldi directories

- **Found by:** The model-run `connectors` check.
- **Symptom:** Ordinary directories were refused.
- **Cause:** Three syntaxes were unknown.
- **Fix:** `-map_channel`, AMI's sox options and ESPnet's archive entries are read.
- **Cost:** None measured.

## 150: g722 segments

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Segments got other audio.
- **Cause:** FFmpeg seeks by a wrong byte rate.
- **Fix:** G.722 in a container is read from its start. The first test passed without the fix, because newer FFmpeg
  writes the right rate.
- **Cost:** Each segment decodes the audio before it.

## 151: delayed audio track

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Segments of a video whose audio starts 2 s late were 2 s off.
- **Cause:** Times counted from the first sample.
- **Fix:** Times in seconds count from the earliest track's start. Sample indices, and a clip from 0 with the duration of
  the whole track, still count from the first sample. Checked on MKV, MP4, MPEG-TS and WebM.
- **Cost:** Times that were measured on extracted audio now need the extracted file.

## 152: ogg channel order

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Channel 1 of a three-channel Ogg file was channel 2. So were others, with 5 to 8 channels and in Opus.
- **Cause:** FFmpeg reorders the channels as in WAV; Lhotse and libsndfile do not.
- **Fix:** An index follows the stored order, unless a command decodes with `ffmpeg`, `oggdec` or `opusdec`.

## 153: frame labels 11025 hz

- **Found by:** The model-run clients and connectors check.
- **Symptom:** Correct labels were refused.
- **Cause:** The hop is 9.977 ms.
- **Fix:** The count is also compared at 10 ms.
- **Cost:** None measured.

## 154: header parse race

- **Found by:** The model-run compatibility test check.
- **Symptom:** A start raised `SystemError` now and then.
- **Cause:** Threads parsed `.npy` headers with `ast`, which is not thread-safe in Python 3.11.7.
- **Fix:** The calling thread parses them.
- **Cost:** None measured.

## 160: packets without duration

- **Found by:** A model-run review of earlier fixes.
- **Symptom:** Intact ALAC and WavPack in Matroska, and ADPCM in FLV, were refused as damaged.
- **Cause:** The scan for gaps of bug 67 took a missing packet duration for 0.
- **Fix:** A gap counts only if it remains with the durations of the decoded packets.
- **Cost:** Such files, and files with gaps, are decoded once more in each process.

## 161: split names

- **Found by:** A model-run review of earlier fixes, and a model-run tester (as bug 173).
- **Symptom:** `train_without_dev`, `train_no_test` and `train_val` were held out.
- **Cause:** Since bug 57, any held-out word decided.
- **Fix:** Negated words do not count. A name with both kinds of word is the training split if there is no other, and is
  refused otherwise. Kaldi's `train_dev` stays held out.

## 162: audio containers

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
- **Cost:** The page headers of each Ogg file are read once in each process. A segment of a chain decodes all audio before
  it. The header check of a 10 s MP3 file without a Xing header takes 0.9 ms, against 9.5 ms for decoding it.

## 174: class named like missing value

- **Found by:** A model-run tester of the recipes and data fixes.
- **Symptom:** The classes 1, 2 and None were refused even with `--label-type class`.
- **Cause:** The check for missing values among integers ignored the option.
- **Fix:** The option turns that check off.

## 175: ffmpeg input duration

- **Found by:** A model-run tester of the recipes and data fixes.
- **Symptom:** `ffmpeg -t 2 -i FILE -ss 1` was read as seconds 1 to 3, and not 1 to 2.
- **Cause:** Times before `-i` were taken for output options.
- **Fix:** The input's range applies first, and the output's within it.

## 238: Ogg and fragmented MP4 gave other audio, or were refused

- **Found by:** A model-run check of the data leads.
- **Symptom:** Intact files were skipped as truncated. Segments were up to 0.96 s early in OGV, and 0.06 to 4 s off in
  fragmented MP4.
- **Cause:** FFmpeg reports the end of such a track as its duration. It hides a late start in the duration of the first MP4
  packet, or after the first Ogg page. Its timestamps after a seek can be wrong in a file with video.
- **Fix:** The delay is measured from the first packet, or from the first granule position if no page is missing before it.
  Files that start late or have several streams are scanned instead of sought. Segments of over 60 files from `ffmpeg` were
  correlated with their fully decoded audio, and agreed within 1 ms.
- **Cost:** Each Ogg and MP4 file is opened once more in each process. A segment of an affected file reads all packets before
  it.

## 303: Ogg files from `ffmpeg -f segment` counted as truncated

- **Found by:** An independent, model-run attempt to break earlier fixes.
- **Symptom:** `prepare` refused every segment.
- **Cause:** That muxer writes no end-of-stream flag.
- **Fix:** A file that FFmpeg has written only needs a complete last page.
- **Cost:** Such a file is accepted if it is cut between pages; see bug 162.

## 326: bitexact ogg segments

- **Found by:** An independent, model-run check of earlier fixes.
- **Symptom:** `prepare` refused intact segments from `ffmpeg -fflags +bitexact -f segment` as truncated.
- **Cause:** The fix of bug 303 knew only the vendor string `Lavf`. With that flag, FFmpeg writes `ffmpeg`.
- **Fix:** Both strings are recognized. Other files still need the end-of-stream flag, since nothing else shows a cut between pages.
- **Cost:** Such a file is accepted if it is cut between pages; see bug 162.

## 410: `cv-valid-test` rows were merged into the validation split

- **Found by:** An independent, model-run check of manifests.
- **Symptom:** With Common Voice 1's set names, 20 clips were held out instead of 10.
- **Cause:** The first held-out word of a name gave its split.
- **Fix:** A name with a validation word and a test word marks test rows.

## 440: `dev-test` rows counted as test rows

- **Found by:** An independent, model-run check of manifests.
- **Symptom:** The test set was merged into validation: 25 clips instead of 10.
- **Cause:** The fix of bug 410 preferred the word `test` in any name.
- **Fix:** `dev` directly before `test` marks validation rows.
