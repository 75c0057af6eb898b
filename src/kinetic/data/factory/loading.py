"""Call a job's `data.factory`."""

import gc
import importlib
import inspect
import pkgutil
import re
import sys
import weakref
from contextlib import suppress
from dataclasses import dataclass

from kinetic.data.factory.corpus import Corpus
from kinetic.data.factory.manifest_commands import block_commands
from kinetic.data.factory.reader import report_errors
from kinetic.data.factory.seeding import seed_generators
from kinetic.data.settings import DataSettings
from kinetic.errors import ConfigError, DataError

_RESOURCE_IN_USE = re.compile(r"\b(already|busy|in use|lock(ed)?|temporarily unavailable)\b", re.IGNORECASE)


@dataclass
class FactoryResult:
    corpus: Corpus
    epochs_by_id: dict[int, int]  # the last argument of each object's `set_epoch`


_last_results: dict[str, weakref.ref[FactoryResult]] = {}  # by `_get_factory_key`


def load_corpus(settings: DataSettings) -> FactoryResult:
    """Some resources, such as an LMDB environment, cannot be opened while an earlier result holds them."""
    try:
        result = FactoryResult(_call_factory(settings), {})
    except DataError as error:
        reference = _last_results.get(_get_factory_key(settings))
        if not (reference and _RESOURCE_IN_USE.search(str(error.__cause__))):
            raise
    else:
        _last_results[_get_factory_key(settings)] = weakref.ref(result)
        return result
    gc.collect()
    if earlier_result := reference():
        return earlier_result
    del _last_results[_get_factory_key(settings)]
    return load_corpus(settings)


def _get_factory_key(settings: DataSettings) -> str:
    module = sys.modules.get((settings.factory or "").partition(":")[0])
    return repr((settings.factory, settings.arguments, module, id(module)))


@block_commands()
def _call_factory(settings: DataSettings) -> Corpus:
    name = settings.factory or ""
    if name.count(":") != 1 or not all(part.isidentifier() for part in name.replace(":", ".").split(".")):
        raise ConfigError(f'data.factory must have the form "package:function", got {name!r}')
    with suppress(ImportError):  # so that its generator is seeded even if only the factory's body imports it
        importlib.import_module("torch")
    with report_errors(f"data.factory {name!r}"):
        factory = pkgutil.resolve_name(name)
        try:
            inspect.signature(factory).bind(**settings.arguments)
        except TypeError as error:
            raise ConfigError(f"it cannot be called with data.arguments: {error}") from error
        with seed_generators({}, "factory"):  # every process must get the same result from `random_split`
            corpus = factory(**settings.arguments)
    if not isinstance(corpus, Corpus):
        raise ConfigError(f"data.factory {name!r} must return a kinetic.data.Corpus, got {type(corpus).__name__}")
    return corpus
