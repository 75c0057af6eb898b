"""The job file: its tables, `--set` overrides and validation."""

import difflib
import math
import re
import tomllib
from collections.abc import Iterable
from datetime import date, time
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, Literal, get_args, get_type_hints

import msgspec
from msgspec import Meta, Struct

from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError
from kinetic.learning.settings import ModelSettings, PositiveInt, PredictorSettings, TrainingSettings
from kinetic.paths import guard_paths, reject_url

Seconds = Annotated[float, Meta(gt=0, le=86_400)]
Size = PositiveInt | str

_SIZE_PATTERN = re.compile(r"\s*(\d+(?:\.\d+)?)\s*(?:([KMGT])(i?))?B\s*", re.IGNORECASE)
_PATH_SETTINGS = (
    ("data", "path"),
    ("model", "initial_weights"),
    ("cluster", "credentials"),
    ("cluster", "store_ca_file"),
    ("cluster", "store_certificate_file"),
    ("cluster", "store_key_file"),
)
# Settings of earlier releases. A job file with one is refused, and stored jobs and checkpoints open without it.
REMOVED_SETTINGS = frozenset(
    {
        "limits.backlog_seconds",
        "limits.max_contribution_age_steps",
        "limits.target_utilization",
        "predictor.feedback_fraction",
        "predictor.kind",
        "predictor.match_weight",
        "predictor.staleness_weighting",
        "predictor.transport_weight",
        "training.backward_weights",
        "training.stash_activations",
    }
)


class LimitSettings(Struct, frozen=True, forbid_unknown_fields=True):
    # K; under the `delayed` rule, the steps in flight. None: 2,000, or under `delayed` twice the stages.
    max_staleness_steps: PositiveInt | None = None
    buffer_bytes: Size | None = None  # per replica; None: sized to the stage and to the machine's memory
    # Whether earlier stages run ahead of any stage that is twice as slow, up to the limits above. If false, they use
    # those limits only in an outage. None: true if either is set. A long lead costs loss (journal/long-leads.md).
    outrun_slow_stages: bool | None = None
    # Buffered bytes above which a replica holds further batches in files, so that `buffer_bytes` may exceed its memory.
    # None: the part of the default buffer that is meant for memory (journal/spilling.md).
    spill_threshold_bytes: Size | None = None
    max_unsaved_steps: PositiveInt | None = None  # None: 1,000, plus the longest lead under the synthetic rule
    # The backlog at a boundary from which its sender also passes its head's gradient upstream. None turns that off.
    interim_backlog_steps: PositiveInt | None = 10
    record_bytes: Size = "256MiB"  # step records that each disk keeps


class ClusterSettings(Struct, frozen=True, forbid_unknown_fields=True):
    replicas: Annotated[int, Meta(gt=0, le=256)] = 1  # of each stage; on a cluster, only until the pool changes
    batch_microbatches: PositiveInt | None = None  # None: a replica's share of a step, up to 1,024 frames
    # "tree" merges gradient sums and relays weights at some followers, which relieves the leader's link but adds a hop.
    # None: a reduce-scatter for large stages, and otherwise "tree" from 8 replicas (journal/reduction.md).
    reduction: Literal["leader", "tree"] | None = None
    # Keep standbys of each stage in other workers, and divide a cluster's workers among the stages by their costs.
    move_workers: bool = True
    # Further workers of `kinetic train` that only keep standbys. One cut the time of 24 x 1 under moving 4x lag from
    # 17.7 to 11.1 s. It is off because each needs a core and the memory of the whole model; turn it on if those are
    # free and stages lag (journal/standbys.md). On a cluster, any worker that would add no speed is a spare.
    spares: Annotated[int, Meta(ge=0, le=256)] = 0
    durable_copies: Annotated[int, Meta(gt=0, le=9)] | None = None  # None: 3, or every worker of a smaller job
    # With 2, a copy of each saved version is in another zone, so the job survives the loss of a zone. It is off because
    # each commit then waits for that zone, and sends it the stage's whole state. Turn it on if a zone can lose its
    # disks at once, as when all its spot machines are removed (journal/zones.md).
    durable_zones: Annotated[int, Meta(gt=0, le=2)] = 1
    commit_seconds: Seconds | None = None  # None: 0.5 on one machine, 0.25 with etcd, or more for a large stage
    failure_timeout_seconds: Seconds | None = None  # None: 1.5, or more if processes far outnumber cores
    store: str | None = None  # etcd://host:port,.../job, or etcds:// for TLS; None selects the embedded store
    credentials: str | None = None  # the directory that `kinetic credentials` wrote; required with `store`
    store_ca_file: str | None = None
    store_certificate_file: str | None = None
    store_key_file: str | None = None
    store_username: str | None = None  # the password is read from KINETIC_STORE_PASSWORD


class MonitorSettings(Struct, frozen=True, forbid_unknown_fields=True):
    evaluate_seconds: Seconds | None = 30.0  # the period of held-out evaluation during training
    evaluate_frames: PositiveInt = 8192
    checkpoint_seconds: Seconds | None = 1800.0
    checkpoint_count: PositiveInt = 3  # periodic checkpoints that are kept, including the best and the last healthy one
    best_metric: str = "loss"  # the held-out metric that selects `checkpoints/best`
    best_mode: Literal["min", "max"] | None = None  # None: "min" for a loss or an error rate, "max" for an accuracy
    # Stop once a checkpoint this many steps after the best one is no better. It saves the rest of an overfitting run,
    # and is off because a decaying learning rate often improves a model after a plateau. Set it for many epochs of a
    # small corpus. The scores that it compares are those of journal/status.md.
    early_stopping_steps: PositiveInt | None = None
    callback: str | None = None  # "package:function", called as function(metrics, step)

    def __post_init__(self) -> None:
        if not self.best_mode and not self.best_metric.endswith(("loss", "error_rate", "accuracy")):
            raise ValueError(f'best_metric is {self.best_metric!r}, so best_mode must be set to "min" or "max"')
        if self.early_stopping_steps and not self.checkpoint_seconds:
            raise ValueError("early_stopping_steps compares periodic checkpoints, so it needs checkpoint_seconds")

    @property
    def is_best_highest(self) -> bool:
        return self.best_mode == "max" if self.best_mode else self.best_metric.endswith("accuracy")


class JobConfig(Struct, frozen=True, forbid_unknown_fields=True):
    model: ModelSettings = msgspec.field(default_factory=ModelSettings)
    data: DataSettings = msgspec.field(default_factory=DataSettings)
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    predictor: PredictorSettings = msgspec.field(default_factory=PredictorSettings)
    limits: LimitSettings = msgspec.field(default_factory=LimitSettings)
    cluster: ClusterSettings = msgspec.field(default_factory=ClusterSettings)
    monitor: MonitorSettings = msgspec.field(default_factory=MonitorSettings)


@guard_paths
def load_config(path: Path | None = None, overrides: Iterable[str] = (), *, base: JobConfig | None = None) -> JobConfig:
    """Read a job file, or else start from `base` or the defaults, and apply overrides of the form `table.key=value`.

    Relative paths are resolved against the job file's directory, and in overrides against the working directory.
    """
    tables: dict[str, Any] = msgspec.to_builtins(base) if base else {}
    if path:
        try:
            tables = tomllib.loads(text := path.read_text(encoding="utf-8-sig"))
        except tomllib.TOMLDecodeError as error:  # `!a` shows a no-break space or a typographic quotation mark
            lines = [text.split("\n")[int(number) - 1] for number in re.findall(r"\(at line (\d+)", str(error))]
            suffix = f" in {lines[-1][:200]!a}" if lines else ""
            raise ConfigError(f"cannot read the job file {path}: {error}{suffix}") from error
        except (OSError, ValueError) as error:
            raise ConfigError(f"cannot read the job file {path}: {error}") from error
        if not tables:
            raise ConfigError(f"the job file {path} has no settings; omit it to run the built-in demo")
        _resolve_paths(tables, path.absolute().parent)
    names = {_apply_override(tables, override) for override in overrides}
    for key, replaced_key in (("epochs", "total_frames"), ("total_frames", "epochs")):
        if f"training.{key}" in names and f"training.{replaced_key}" not in names and tables["training"][key]:
            tables["training"].pop(replaced_key, None)
    _resolve_paths(tables, Path.cwd())
    try:
        config = msgspec.convert(tables, JobConfig)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid setting in {path or 'the job'}: {_describe_error(error, tables)}") from error
    for name, table in tables.items():
        _require_json_value(name, table)
    return config


def list_given_settings(path: Path, overrides: Iterable[str]) -> set[str]:
    """Return the dotted names that a valid job file and its overrides set."""
    tables = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    names = {f"{table}.{key}" for table, settings in tables.items() for key in settings}
    return names | {override.partition("=")[0].strip() for override in overrides}


def _require_json_value(name: str, value: object) -> None:
    """Workers read the settings from the job record, whose JSON has null for an infinity and a string for a date."""
    if isinstance(value, float) and not math.isfinite(value):
        raise ConfigError(f"{name} is {value}; expected a finite number, such as 1e30")
    if isinstance(value, date | time):
        raise ConfigError(f'{name} is the date or time {value}; expected a string, such as "{value}"')
    if isinstance(value, dict | list | tuple):
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            _require_json_value(f"{name}.{key}", item)


def delete_removed_settings(tables: dict[str, Any]) -> list[str]:
    """Delete the keys of `REMOVED_SETTINGS` from `tables`, and return the dotted names of those that were present."""
    names, defaults = [], JobConfig()
    for name in sorted(REMOVED_SETTINGS):
        table, key = name.split(".")
        if isinstance(tables.get(table), dict) and key in tables[table] and not hasattr(getattr(defaults, table), key):
            del tables[table][key]
            names.append(name)
    return names


def _describe_error(error: msgspec.ValidationError, tables: dict[str, Any]) -> str:
    """Add what msgspec omits: removed settings, a similar name, the values of a `Literal`, and the given value."""
    if names := delete_removed_settings(tables):
        return f"delete {', '.join(names)}, which this release has removed; CHANGELOG.md has the upgrade steps"
    text = str(error).replace("`$.", "`")
    if match := re.fullmatch(r"Invalid enum value .* - at `(\w+)\.(\w+)`", text):
        choices = get_args(get_type_hints(get_type_hints(JobConfig)[match[1]])[match[2]])
        choices = get_args(choices[0]) or choices  # an optional `Literal`
        return f"{text}; expected one of {', '.join(map(repr, choices))}"
    if match := re.fullmatch(r"Object contains unknown field `(.*?)`(?: - at `(\w+)`)?", text):
        return text + _suggest_setting(match[1], match[2])
    if match := re.fullmatch(r"Expected (.*?)(?:, got `\w+`)? - at `(\w+)\.(\w+)`", text):
        return f"{match[2]}.{match[3]} is {tables[match[2]][match[3]]!r}; expected {match[1].replace(' | null', '')}"
    return text


def _suggest_setting(key: str, table: str | None) -> str:
    """`key` is unknown in `table`, or at the top level. It may be misspelled, or belong to another table."""
    tables = msgspec.to_builtins(JobConfig())
    names = {known: f"{name}.{known}" for name in reversed(tables) for known in tables[name]}
    names |= {known: f"{table}.{known}" for known in tables[table]} if table else {name: f"[{name}]" for name in tables}
    if matches := difflib.get_close_matches(key.lower(), names, 1, 0.8):
        return f"; did you mean {names[matches[0]]}?"
    return f"; expected one of {', '.join(tables[table] if table else tables)}"


def parse_size(name: str, size: int | str) -> int:
    if isinstance(size, int):
        return size
    match = _SIZE_PATTERN.fullmatch(size)
    if not match or not Decimal(match[1]):
        raise ConfigError(f'{name} is {size!r}; expected a positive number of bytes or a size such as "512MiB"')
    exponent = "KMGT".index(match[2].upper()) + 1 if match[2] else 0
    return int(Decimal(match[1]) * (1024 if match[3] else 1000) ** exponent)


def list_differences(stored: JobConfig, requested: JobConfig) -> dict[str, str]:
    """Describe each setting that differs, by its dotted name. Paths may differ between machines and are left out."""
    stored_tables, requested_tables = msgspec.to_builtins(stored), msgspec.to_builtins(requested)
    return {
        f"{table}.{key}": f"{table}.{key} is {_format_value(new_value)} but was {_format_value(value)}"
        for table, settings in stored_tables.items()
        for key, value in settings.items()
        if value != (new_value := requested_tables[table][key]) and (table, key) not in _PATH_SETTINGS
    }


def _format_value(value: object) -> str:
    return "unset" if value is None else repr(value)


def _apply_override(tables: dict[str, Any], override: str) -> str:
    """Return the dotted name of the setting."""
    name, separator, text = override.partition("=")
    *parents, key = name.strip().split(".")
    if not separator or not parents:
        raise ConfigError(f"--set {override!r}: expected table.key=value, such as training.seed=1")
    table = tables
    for parent in parents:
        table = table.setdefault(parent, {})
        if not isinstance(table, dict):
            raise ConfigError(f"--set {override!r}: {parent} is not a table")
    try:
        is_path = (*parents, key) in _PATH_SETTINGS and text != "none"
        table[key] = text if is_path else tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        keyword = text.strip().lower()
        if keyword in ("true", "false", "none") and text != "none":  # A factory would take any such string for true.
            raise ConfigError(f"--set {override!r}: expected {keyword}, or quotes around a string") from None
        table[key] = None if text == "none" else text  # a string needs no quotes on the command line
    return name.strip()


def _resolve_paths(tables: dict[str, Any], directory: Path) -> None:
    for table, key in _PATH_SETTINGS:
        if isinstance(tables.get(table), dict) and isinstance(tables[table].get(key), str):
            reject_url(f"{table}.{key}", tables[table][key])
            tables[table][key] = str(directory / Path(tables[table][key]).expanduser())
