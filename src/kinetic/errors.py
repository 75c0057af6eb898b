"""Errors that are shown to the user as one message."""

from pathlib import Path

from upath import UPath


class KineticError(Exception):
    """An expected failure. The command line prints the message without a traceback."""


class ConfigError(KineticError):
    """The job file, an option or the model factory is invalid."""


class StageCountError(ConfigError):
    """The model can be split into any number of stages, and the job gives none."""


class StoreCredentialsError(ConfigError):
    """The store has rejected the user name, the password or the user's permissions."""


class JobNotStartedError(ConfigError):
    """The store has no job record, which the first worker creates."""


class FencedError(ConfigError):
    """The store now holds another run, or a later resume of it, so this process may no longer act."""


class DataError(KineticError):
    """A manifest, clip, shard or checkpoint is invalid."""


class DataConfigError(ConfigError, DataError):
    """The job's data cannot be opened, or is not the data that was trained on."""


class FileAccessError(KineticError, OSError):
    """A path that was given to the Python API cannot be read or written."""


class NonFiniteError(KineticError):
    """An input, activation or gradient is NaN or infinite."""


class NonFiniteInputError(NonFiniteError):
    """A feature or target of the data set is NaN or infinite."""


class DivergenceError(KineticError):
    """The training loss has risen and has not recovered."""


class TrainingError(KineticError):
    """The job has failed, or has ended with a clearly higher held-out loss than it began with."""

    def __init__(self, message: str, healthy_checkpoint: Path | UPath | None = None) -> None:
        super().__init__(message)
        self.healthy_checkpoint = healthy_checkpoint


class DeviceError(Exception):
    """An accelerator or a data directory is lost. As with `MemoryError`, a new process may succeed."""


class StoreUnavailableError(KineticError):
    """The store did not answer. A write that raised this error may still be applied later."""
