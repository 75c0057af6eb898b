"""Kaldi's audio locations: a file, an offset in an archive, or a command that decodes one file.

A command is only parsed, never run. It is accepted if the effect of every argument is known, and refused otherwise.
"""

import getopt
import math
import re
import shlex
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path

from kinetic.data.prepare.clips import Clip, InvalidClipError, resample_clip
from kinetic.data.prepare.decoding import DEMUXERS_BY_SUFFIX
from kinetic.data.prepare.manifests.parsing import resolve_audio_path

_STANDARD_STREAMS = ("-", "pipe:", "pipe:0", "pipe:1", "/dev/stdin", "/dev/stdout")
# By program: the `getopt` options that do not change the samples, in short and long form.
_PLAIN_DECODERS = {
    "cat": ("", ""),
    "flac": ("cdsfo:", "decode stdout silent totally-silent force"),
    "lame": ("S", "decode quiet silent"),
    "mpg123": ("qw:", "quiet wav="),
    "oggdec": ("Qo:", "quiet output="),
    "opusdec": ("", "quiet force-wav"),
    "shorten": ("x", ""),
    "wav-copy": ("", ""),
}
_SOX_EFFECTS = ("channels", "dither", "rate", "remix", "speed", "trim", "vol")
_SOX_WAV_OPTIONS = {("-c", "1"), ("-b", "16"), ("-s", ""), ("-e", "signed"), ("-e", "signed-integer")}
_FFMPEG_INPUT_OPTIONS = ("-f", "-ar", "-ac", "-acodec", "-c:a")
_RAW_FORMATS_BY_SUFFIX = {
    suffix: (demuxer, demuxer.replace("sln", "s16le")) for suffix, demuxer in DEMUXERS_BY_SUFFIX.items()
}

# A parser takes a program's arguments and the clip that the program reads. It returns its file arguments and output.
ProgramParser = Callable[[list[str], Clip], tuple[list[str], Clip]]


def parse_audio_location(text: str, directories: Sequence[Path], source: str) -> Clip:
    """Return a clip without a label."""
    clip = Clip(source, Path())
    if text.endswith("|"):
        try:
            text, clip = _parse_pipeline(text[:-1], clip)
        except (ValueError, getopt.GetoptError) as error:
            raise InvalidClipError(
                f"{source}: {text!r} is a command, which is never run, and it cannot be read as the decoding of one "
                f"file ({error}); convert the audio and name the file"
            ) from error
    if match := re.fullmatch(r"(.+\.ark):([0-9]{1,18})", text):
        text, clip = match[1], replace(clip, archive_offset=int(match[2]))
    return replace(clip, audio_path=resolve_audio_path(text, directories, source))


def select_range(clip: Clip, start_seconds: float, end_seconds: float) -> Clip:
    """Cut `clip` at times that count from its start, after its change of speed."""
    end = clip.start + end_seconds * clip.speed
    return replace(clip, start=clip.start + start_seconds * clip.speed, end=min(clip.end, end))


def _parse_pipeline(command: str, clip: Clip) -> tuple[str, Clip]:
    lexer = shlex.shlex(
        command.replace("2>/dev/null", "").replace("2> /dev/null", ""), posix=True, punctuation_chars=True
    )
    lexer.whitespace_split, lexer.commenters = True, ""
    programs: list[list[str]] = [[]]
    for token in lexer:
        if token == "|":
            programs.append([])
        elif re.search(r"[$`]|^[();<>|&]+$", token):
            raise ValueError(f"it has the shell syntax {token!r}")
        else:
            programs[-1].append(token)
    audio_name = ""
    for index, (program, *arguments) in enumerate(programs):
        if (parser := _PARSERS.get(Path(program).name)) is None:
            raise ValueError(f"the program {program!r} is not one of {', '.join(sorted(_PARSERS))}")
        if index == 0 and Path(program).name in ("ffmpeg", "oggdec", "opusdec"):
            clip = replace(clip, has_wav_channel_order=True)
        file_arguments, clip = parser(arguments, clip)
        names = [name for name in file_arguments if name not in _STANDARD_STREAMS]
        if len(names) != (1 if index == 0 else 0):
            raise ValueError(f"{program} has the file arguments {names}")
        audio_name = audio_name or names[0]
    return audio_name, clip


def _parse_positive(text: str) -> float:
    value = float(text.removesuffix("k")) * (1000 if text.endswith("k") else 1)
    if not 0.001 <= value <= 1e6:
        raise ValueError(f"the value {text} is out of range")
    return value


def _parse_seconds(text: str) -> float:
    if not re.fullmatch(r"[0-9]*\.?[0-9]+", text):
        raise ValueError(f"the time {text!r} is not in seconds")
    return float(text)


def _select_channel(clip: Clip, number: str) -> Clip:
    """sox and sph2pipe count channels from 1."""
    if int(number) < 1 or clip.channels:
        raise ValueError(f"channel {number} cannot be selected")
    return replace(clip, channels=(str(int(number) - 1),))


def _parse_plain_decoder(program: str, arguments: list[str], clip: Clip) -> tuple[list[str], Clip]:
    short_options, long_options = _PLAIN_DECODERS[program]
    options, names = getopt.gnu_getopt(arguments, short_options, long_options.split())
    return names + [value for _, value in options if value], clip


def _parse_sph2pipe(arguments: list[str], clip: Clip) -> tuple[list[str], Clip]:
    options, names = getopt.gnu_getopt(arguments, "f:puac:t:")
    for option, value in options:
        if option == "-c":
            clip = _select_channel(clip, value)
        elif option == "-t":
            start, end = value.split(":")
            clip = select_range(clip, _parse_seconds(start or "0"), _parse_seconds(end) if end else math.inf)
    return names, clip


def _parse_sox(arguments: list[str], clip: Clip) -> tuple[list[str], Clip]:
    """`sox [OPTIONS] INPUT [OPTIONS] OUTPUT [EFFECTS]`; options apply to the file that follows them."""
    arguments = [argument for argument in arguments if not re.fullmatch(r"-V[0-9]?", argument)]
    long_options = ["type=", "rate=", "bits=", "channels=", "encoding=", "volume=", "no-dither"]
    input_options, (input_name, *arguments) = getopt.getopt(
        arguments, "qDRt:v:sb:c:e:", ["type=", "volume=", "no-dither"]
    )
    format_options = {item for item in input_options if item[0] in ("-s", "-b", "-c", "-e")}
    # The AMI recipes repeat what the header of a WAV file says.
    if unknown := format_options - (_SOX_WAV_OPTIONS if input_name.lower().endswith(".wav") else set()):
        raise ValueError(f"the sox input option {' '.join(min(unknown))} is not supported")
    output_options, (output_name, *effects) = getopt.getopt(arguments, "qDRLst:r:b:c:e:", long_options)
    output_rate = None
    for option, value in input_options + output_options:
        if option in ("-v", "--volume"):
            clip = replace(clip, gain=clip.gain * _parse_positive(value))
        elif option in ("-r", "--rate"):
            output_rate = round(_parse_positive(value))
    while effects:
        stop = next((index for index in range(1, len(effects)) if effects[index] in _SOX_EFFECTS), len(effects))
        clip, effects = _apply_sox_effect(effects[:stop], clip), effects[stop:]
    return [input_name, output_name], resample_clip(clip, output_rate or clip.sample_rate)


def _apply_sox_effect(effect: list[str], clip: Clip) -> Clip:
    match effect:
        case ["channels", "1"] | ["remix", "-"] | ["dither"]:
            return clip
        case ["remix", number]:
            return _select_channel(clip, number)
        case ["rate", rate] | ["rate", "-v" | "-h", rate]:
            return resample_clip(clip, round(_parse_positive(rate)))
        case ["speed", factor]:
            return replace(clip, speed=clip.speed * _parse_positive(factor))
        case ["vol", factor]:
            return replace(clip, gain=clip.gain * _parse_positive(factor))
        case ["trim", start]:
            return select_range(clip, _parse_seconds(start), math.inf)
        case ["trim", start, end]:
            origin_seconds = 0.0 if end.startswith("=") else _parse_seconds(start)
            return select_range(clip, _parse_seconds(start), origin_seconds + _parse_seconds(end.removeprefix("=")))
    raise ValueError(f"the sox effect {' '.join(effect)!r} is not supported")


def _validate_ffmpeg_input(options: dict[str, str], name: str) -> None:
    """Options before -i describe a file without a header. They must equal what its suffix stands for."""
    raw_formats = _RAW_FORMATS_BY_SUFFIX.get(Path(name).suffix.lower(), ())
    for option, value in options.items():
        is_container = option == "-f" and not raw_formats and not re.fullmatch(r"[suf][0-9]+([lb]e)?|(a|mu)law", value)
        expected_values = {"-ar": ("8000", "8k"), "-ac": ("1",)}.get(option, raw_formats)
        if not is_container and not (raw_formats and value.removeprefix("pcm_") in expected_values):
            raise ValueError(f"the ffmpeg input option {option} {value} is not supported")


def _apply_ffmpeg_range(options: dict[str, str], clip: Clip) -> Clip:
    """Remove -ss and -t from the `options` of one input or output."""
    start_seconds = _parse_seconds(options.pop("-ss", "0"))
    end_seconds = start_seconds + _parse_seconds(options.pop("-t")) if "-t" in options else math.inf
    return select_range(clip, start_seconds, end_seconds)


def _parse_ffmpeg(arguments: list[str], clip: Clip) -> tuple[list[str], Clip]:
    names, options, tokens = [], dict[str, str](), iter(arguments)
    for token in tokens:
        if token == "-i":
            names.append(next(tokens, "-"))
            _validate_ffmpeg_input(
                {key: options.pop(key) for key in _FFMPEG_INPUT_OPTIONS if key in options}, names[-1]
            )
            clip = _apply_ffmpeg_range(options, clip)
        elif token == "-" or not token.startswith("-"):
            names.append(token)
        elif token not in ("-y", "-vn", "-nostdin", "-nostats", "-hide_banner"):
            if token in options and token not in ("-f", "-threads"):
                raise ValueError(f"the ffmpeg option {token} is repeated")
            options[token] = next(tokens, "")
    clip = _apply_ffmpeg_range(options, clip)
    if rate := options.pop("-ar", None):
        clip = resample_clip(clip, round(_parse_positive(rate)))
    if match := re.fullmatch(r"pan=(?:mono|1c)\|c0=c([0-9]+)", options.get("-af", "")):
        clip = _select_channel(clip, str(int(match[1]) + 1))
        del options["-af"]
    if match := re.fullmatch(r"0\.0\.([0-9]+)", options.get("-map_channel", "")):
        clip = _select_channel(clip, str(int(match[1]) + 1))
        del options["-map_channel"]
    if unknown := set(options) - {"-f", "-ac", "-ab", "-acodec", "-c:a", "-v", "-loglevel", "-threads", "-sample_fmt"}:
        raise ValueError(f"the ffmpeg option {min(unknown)} is not supported")
    return names, clip


_PARSERS: dict[str, ProgramParser] = {
    **{program: partial(_parse_plain_decoder, program) for program in _PLAIN_DECODERS},
    "sph2pipe": _parse_sph2pipe,
    "sox": _parse_sox,
    "ffmpeg": _parse_ffmpeg,
}
