# One decoder, and manifests as people have them

## The problem

libsndfile trusts a header. An 8 s MP3 file without a length header gave 157 frames instead of about 800, a streamed FLAC
file was "576460752303423.5 s long", and truncation showed only in a log, for plain WAV. It cannot read AAC at all.

## The decoder

| Option | Result |
|---|---|
| libsndfile, with FFmpeg as a fallback | Not built: two sets of length rules, and the MP3 fault is in the first. |
| Lhotse's audio back ends and readers | Not built: `prepare` would need PyTorch, and Lhotse runs `command` sources. Its manifests are plain JSON, so they are read directly, and `lhotse prepare` still serves as the reader of other corpora. |
| **PyAV alone** | Reads every case. The length is what was decoded. It adds 109 MB to an installation. |

The shards of the 3,000 spoken digits are byte for byte those of 0.2.0. Seconds on three cores of a loaded machine, alternating:

| | Wall | User CPU |
|---|---|---|
| 0.2.0 | 2.2–2.7 | 3.4–4.1 |
| PyAV with `AudioResampler` for the conversion to float | 10.8–11.9 | 14.4–15.2 |
| **Conversion in NumPy, and one probe packet for WAV** | 3.3–3.7 | 6.0–6.8 |

By itself, the resampler's filter graph took 1.7 of 4.0 profiled seconds. One probe packet instead of eight took an open
from 0.57 to 0.17 ms. The remaining 1.6 times the CPU is the price of the single decoder.

**Wrong guess: FFmpeg would report truncation.** Of about 30 kinds of file cut to 75%, most decoded without an error. WAV, Wave64
and CAF then report the shorter length as the duration, and so does Ogg. A "corrupt packet" flag appears for some, but it
depends on where the cut falls. So `containers.py` compares the declared byte count for chunked formats and MP3, and looks
for Ogg's last page. For NIST, AU, FLAC, MP4 and Matroska the declared duration is compared with the decoded one.
In a file without any declared length, only an incomplete last packet shows it (bug 162).

Other findings:

- A segment that is decoded after a seek and one second of pre-roll equals the same samples of a whole decode, for MP3 too.
  Matroska and ADPCM are off by up to 1 ms, because their timestamps are rounded.
- FFmpeg reads G.721 in WAV with the other nibble order than libsndfile writes. The result still correlated at 0.94 with a
  sweep, so it would have passed a loose test. With the nibbles swapped, speech has 17.5 dB SNR, against 20.5 dB with
  libsndfile's own decoder. GSM and both ADPCM codecs have the same SNR in both.
- FFmpeg follows playlists to other files and addresses, so only listed demuxers and the `file` protocol are allowed.
- 4,720 randomly damaged audio files and JSON manifests raised nothing but `DataError`.
- AMR, WMA, G.729 and shorten are enabled but untested: the library has no encoder for them, or it could not be configured.

## Kaldi commands

Taking the file name from a command and ignoring the rest would silently drop `sph2pipe -c 2` and `sox speed 0.9`. So every
argument must be known, and channel, range, rate, speed and volume are applied. Copies at other speeds have rounded segment
times, so such a corpus is held out by recording.

## Invalid clips

One empty transcript stopped a whole corpus. Skipping without a limit would hide a wrong `--audio-directory` or time unit.
The limit is 1%, or up to 10 clips if that is under half. A channel index out of range is never skipped: if the manifest
counts from 1, its rows with channel 1 are wrong as well.

## Quotation marks

`csv.QUOTE_NONE` for TSV would break the files that spreadsheets and pandas write. A quoted cell may still span lines, but
not a line that is a row itself.

## Variants

About 400 variants of 13 sample files (CSV, TSV, JSON, JSON Lines, Lhotse, Kaldi, LJSpeech, fairseq) showed three misreads,
all refused now: the sample index `4.000`, a null offset beside real ones, and `n/a` or `inf` among integer classes.

## Seeking in ADPCM, and chains of resampling

FFmpeg gives a WAV block's time as its byte position over the header's byte rate, which is rounded: 373 ms off after 57
minutes. The test had allowed a shift of 16 samples in a 6 s file, and so took a drift for rounding. The time now comes from
the block's index, and the segments at 60 to 3,400 s are exact.

A clip kept only the last rate of a chain, so 16 to 8 to 16 kHz, which imitates a telephone, did nothing. It now keeps each
step's rate with the speed until then, and is resampled through the narrowest. sox's `-r` applies after its effects.

## Times, splits and truncation in release 0.4.0

- In a video, times count from its start, also if the audio begins later. A channel index follows the stored order, also in Ogg.
- Without a unit in the column's name, a start and an end in milliseconds or samples are recognised by the `duration` beside them.
- `train_dev` and `dev_test` mark validation rows, and `train_without_dev` training rows. `train_val` is the training split, and is refused beside another one.
  In JSON, a recording or a group passes its split to its clips.
- `5`, `05`, `5.0` and `5E+00` are one class. Typographic quotation marks in a transcript become ASCII.
- MPEG-TS, MPEG-PS, raw AC-3, MP2, MP3 without a Xing header and Ogg from FFmpeg show a truncation only if they end within a packet.
  A file that was split there on purpose needs the clip's end.
