"""Calling the user's model factory, and checking what it returns."""

import copy
import inspect
import pkgutil
import traceback
from collections.abc import Collection, Container, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from itertools import chain
from typing import Any

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn

from kinetic.backends.pytorch.building.cached_modules import list_running_tensor_ids
from kinetic.backends.pytorch.building.loading import load_module_state
from kinetic.backends.pytorch.huggingface.splitting import is_transformers_model, list_padding_values, split_model
from kinetic.backends.pytorch.losses.batch_functions import takes_batch
from kinetic.backends.pytorch.passes.memory import is_out_of_memory
from kinetic.backends.pytorch.passes.seeding import derive_seed, seed_generators
from kinetic.backends.pytorch.pipeline import Pipeline, StageWithLoss, get_unsplit_model
from kinetic.backends.pytorch.torch_internals import (
    EXTRA_STATE_NAME,
    get_children,
    has_post_accumulate_hooks,
    list_gradient_hooks,
    set_children,
)
from kinetic.data.descriptions import describe_batch
from kinetic.data.factory.dataset import FactoryDataset
from kinetic.errors import ConfigError, KineticError, StageCountError
from kinetic.interfaces import Batch, Dataset, Tensors
from kinetic.learning.settings import ModelSettings

LOSS_NAME = "loss"  # the prefix in checkpoints of a loss module that is not part of the model


@contextmanager
def report_user_errors(description: str, batch: Batch | None = None) -> Iterator[None]:
    """Turn an exception in user code into a `ConfigError` that includes its traceback, and names `batch`."""
    try:
        yield
    except ConfigError as error:
        raise ConfigError(f"{description.removesuffix(',')}: {error}") from error
    except KineticError:
        raise
    except (Exception, SystemExit) as error:
        if is_out_of_memory(error):
            raise MemoryError(f"{description} ran out of memory: {error}") from error
        lines = traceback.format_exception(type(error), error, error.__traceback__ and error.__traceback__.tb_next)
        lines += [f"It occurred on {describe_batch(batch)}."] if batch else []
        raise ConfigError(f"{description} raised {type(error).__name__}: {error}\n{''.join(lines)}") from error


def call_factory(settings: ModelSettings, dataset: Dataset, seed: int, *, is_new: bool = True) -> Pipeline:
    """Return the factory's result as a `Pipeline`, whose stages are an `nn.Sequential`, modules or functions.

    `is_new` means that no process has validated the model yet.
    """
    name = settings.factory or ""
    if name.count(":") != 1 or not all(part.isidentifier() for part in name.replace(":", ".").split(".")):
        raise ConfigError(f'model.factory must have the form "package:function", got {name!r}')
    with report_user_errors(f"importing model.factory {name!r}"):
        factory = pkgutil.resolve_name(name)
    if not callable(factory):
        raise ConfigError(f"model.factory {name!r} is not callable: its type is {type(factory).__name__}")

    signature = inspect.signature(factory)
    offered = {"feature_count": dataset.feature_count, "class_count": dataset.class_count}
    if settings.stages is not None:
        offered["stage_count"] = settings.stages
    arguments = {key: value for key, value in offered.items() if key in signature.parameters} | settings.arguments
    try:
        signature.bind(**arguments)
    except TypeError as error:
        raise ConfigError(f"model.arguments do not fit {name}{signature}: {error}") from error
    # The first import may have seeded the generators, or drawn from them.
    with report_user_errors(f"model.factory {name!r}"), seed_generators(seed, None):
        result = factory(**arguments)
    pipeline = result if isinstance(result, Pipeline) else Pipeline(result)
    if pipeline.average_decay is not None and not 0 < pipeline.average_decay < 1:
        raise ConfigError(f"Pipeline.average_decay must be between 0 and 1, got {pipeline.average_decay!r}")
    stages: Any = pipeline.stages
    if pipeline.head_loss and not all(map(takes_batch, (pipeline.head_loss, pipeline.loss or pipeline.head_loss))):
        raise ConfigError("Pipeline.head_loss and Pipeline.loss must both have a parameter `batch`")
    if is_transformers_model(stages):
        if settings.stages is None:
            raise StageCountError(f"{name} returned a {type(stages).__name__}: set model.stages to split it")
        if isinstance(dataset, FactoryDataset):
            dataset.keeps_labels = pipeline.loss is None or takes_batch(pipeline.loss)
            dataset.padding_values |= list_padding_values(stages, keeps_labels=dataset.keeps_labels)
        batch = dataset.read_microbatches(range(1))
        with report_user_errors(f"splitting the {type(stages).__name__}"), seed_generators(seed, None):
            return split_model(pipeline, settings.stages, batch, is_verified=is_new)
    if isinstance(stages, nn.Sequential):
        if settings.stages is None:
            raise StageCountError(f"{name} returned an nn.Sequential: set model.stages to split it")
        return replace(pipeline, model=stages if pipeline.model is None else pipeline.model)
    is_list = isinstance(stages, Sequence | nn.ModuleList)
    if not is_list or len({isinstance(stage, nn.Module) for stage in stages}) != 1 or not all(map(callable, stages)):
        found = [type(stage).__name__ for stage in stages[:8]] if is_list else type(stages).__name__
        raise ConfigError(
            f"{name} must return an nn.Sequential, a non-empty list of nn.Module stages or of functions that build "
            f"them, a Transformers model, or a kinetic.pytorch.Pipeline of these, got {found}"
            + (". Call model.add_adapter(config) instead of get_peft_model" if "PeftModel" in str(found) else "")
        )
    if settings.stages is not None and settings.stages != len(stages):
        raise ConfigError(f"model.stages is {settings.stages}, but {name} returned {len(stages)} stages")
    if is_lazy(pipeline) and pipeline.model is not None:
        raise ConfigError("Pipeline.model cannot be set when the stages are functions")
    return replace(pipeline, stages=list(stages))


def is_lazy(pipeline: Pipeline) -> bool:
    return not all(isinstance(stage, nn.Module) for stage in pipeline.stages)


def build_lazy_stages(pipeline: Pipeline, indices: Container[int], seed: int) -> Pipeline:
    """Call the functions of the stages `indices`, each with its own seed. The other stages become empty modules."""
    stages: list[nn.Module] = []
    for index, create_stage in enumerate(pipeline.stages):
        with report_user_errors(f"the function of stage {index}"), seed_generators(derive_seed(seed, index, 0), None):
            stages.append(create_stage() if index in indices else nn.Module())
            if not isinstance(stages[-1], nn.Module):
                raise ConfigError(f"expected an nn.Module, got {type(stages[-1]).__name__}")
    return replace(pipeline, stages=stages, model=nn.Sequential(*stages))


def attach_loss(pipeline: Pipeline) -> Pipeline:
    """Add a loss module to the last stage and the model, if it has trainable parameters or is part of the model."""
    loss, model = pipeline.loss, get_unsplit_model(pipeline)
    if not isinstance(loss, nn.Module):
        return replace(pipeline, model=model)
    stage_ids = {id(tensor) for stage in pipeline.stages for tensor in stage.state_dict(keep_vars=True).values()}
    model_ids = {id(tensor) for tensor in model.state_dict(keep_vars=True).values()}
    tensors = [tensor for tensor in loss.state_dict(keep_vars=True).values() if id(tensor) not in stage_ids]
    if not any(tensor.requires_grad or id(tensor) in model_ids for tensor in tensors):
        return replace(pipeline, model=model)
    if any(id(tensor) not in model_ids for tensor in tensors):
        if LOSS_NAME in get_children(model):
            raise ConfigError(f"Pipeline.model has another submodule named {LOSS_NAME!r}: add Pipeline.loss to it")
        model = copy.copy(model)  # the user's `nn.Sequential` must not gain a layer
        set_children(model, {**get_children(model), LOSS_NAME: loss})
    return replace(pipeline, stages=[*pipeline.stages[:-1], StageWithLoss(pipeline.stages[-1], loss)], model=model)


def name_stage_tensors(model: nn.Module, stages: Sequence[nn.Module]) -> list[dict[str, list[str]]]:
    """Map, for each stage, the local name of each saved tensor to its names in `model`.

    A tensor that is tied within a stage has one entry and several names. Stages may share only frozen
    parameters, since `connect_tied_stages` has given each trainable one to a single stage.
    """
    names_by_id: dict[int, list[str]] = {}
    for name, tensor in model.state_dict(keep_vars=True).items():
        _check_tensor(name, tensor)
        names_by_id.setdefault(id(tensor), []).append(name)

    result: list[dict[str, list[str]]] = []
    owners: dict[int, tuple[int, str, Tensor]] = {}  # by address, or by id for an empty tensor
    unassigned = dict(names_by_id)
    for stage, module in enumerate(stages):
        saved_ids = {id(tensor) for tensor in module.state_dict(keep_vars=True).values()}
        result.append({})
        for local_name, tensor in chain(module.named_parameters(), module.named_buffers()):
            if id(tensor) not in saved_ids and not isinstance(tensor, nn.Parameter):
                continue
            names = names_by_id.get(id(tensor))
            if names is None:
                raise ConfigError(f"{local_name!r} of stage {stage} is not in the state_dict of Pipeline.model")
            owner_stage, owner_name, owner = owners.setdefault(
                tensor.data_ptr() or id(tensor), (stage, names[0], tensor)
            )
            is_frozen = isinstance(tensor, nn.Parameter) and not tensor.requires_grad
            if owner_stage != stage and not (is_frozen and owner is tensor):
                tied = " and ".join(repr(name) for name in dict.fromkeys([owner_name, *names]))
                raise ConfigError(
                    f"stages {owner_stage} and {stage} share {tied}, but can share only one and the same Parameter. "
                    "Put their modules in one stage, or give each its own copy"
                )
            if owner is not tensor:
                raise ConfigError(f"{owner_name!r} and {names[0]!r} share memory: tie them by assigning one Parameter")
            is_tied = is_frozen and len(names) > 1
            result[stage][local_name] = _select_own_names(names, model, module, stages) if is_tied else names
            unassigned.pop(id(tensor), None)
    if unassigned:
        missing = _format_names([names[0] for names in unassigned.values()])
        raise ConfigError(f"these tensors of Pipeline.model are in no stage: {missing}")
    return result


def _select_own_names(names: list[str], model: nn.Module, stage: nn.Module, stages: Sequence[nn.Module]) -> list[str]:
    """Leave out the names that other stages save, because each name is one more copy in a version file."""
    other_layers = {layer for other in stages for layer in other.modules()}.difference(stage.modules())
    layers = dict(model.named_modules(remove_duplicate=False))
    return [name for name in names if layers.get(name.rpartition(".")[0]) not in other_layers] or names


def _check_tensor(name: str, tensor: Any) -> None:
    if not isinstance(tensor, Tensor):
        raise ConfigError(f"state_dict entry {name!r} has type {type(tensor).__name__}; only tensors can be saved")
    if nn.parameter.is_lazy(tensor):
        raise ConfigError(f"{name!r} belongs to a lazy module: call the model once in the factory to initialize it")
    if has_post_accumulate_hooks(tensor):
        raise ConfigError(f"{name!r} has a post-accumulate-grad hook, which would never run: use register_hook")
    is_wrong_parameter = isinstance(tensor, nn.Parameter) and tensor.dtype != torch.float32
    if is_wrong_parameter or tensor.dtype == torch.bfloat16 or tensor.is_complex():
        raise ConfigError(f"{name!r} has dtype {tensor.dtype}: use float32, with torch.autocast inside the stage")


def require_linear_hooks(model: nn.Module) -> None:
    """A parameter's hook gets each microbatch's part of the gradient, and never their sum."""
    for name, parameter in model.named_parameters():
        for hook in list_gradient_hooks(parameter):
            small, large = (hook(torch.full_like(parameter, value)) for value in (2.0**-20, 2.0**20))
            if small is not None and large is not None and not torch.allclose(2.0**40 * small, large):
                raise ConfigError(
                    f"{name!r} has a gradient hook that is not linear, and would get only a part of a step's gradient: "
                    "use a step pre-hook of the optimizer, or set training.microbatches_per_step to 1"
                )


def load_initial_weights(pipeline: Pipeline, path: str, *, is_partial: bool) -> None:
    """`is_partial` means that `pipeline` lacks some stages, whose tensors are then not read."""
    names = get_unsplit_model(pipeline).state_dict().keys()
    try:
        with safe_open(path, framework="pt") as file:
            saved_names = file.keys()
            tensors = {name: file.get_tensor(name) for name in saved_names if name in names or not is_partial}
    except (OSError, SafetensorError) as error:
        raise ConfigError(f"model.initial_weights {path!r} is not a readable safetensors file: {error}") from error
    running_ids = list_running_tensor_ids(get_unsplit_model(pipeline))
    load_tensors(pipeline, tensors, f"model.initial_weights {path!r}", running_ids)


def load_saved_parameters(pipeline: Pipeline, parameters: Tensors) -> None:
    """Load the saved tensors of some stages. The others keep their values, unless these are uninitialized."""
    state = get_unsplit_model(pipeline).state_dict(keep_vars=True)
    tensors = {name: torch.tensor(values) for name, values in parameters.items() if name in state}
    loaded_ids = {id(state[name]) for name in tensors}
    if isinstance(pipeline.loss, nn.Module):  # heads train with its values
        loaded_ids |= {id(item) for item in pipeline.loss.parameters() if not item.isnan().any()}
    for name, tensor in state.items():
        if id(tensor) not in loaded_ids and _is_uninitialized(tensor):
            values = torch.rand(tensor.shape, generator=torch.Generator().manual_seed(0))
            tensors[name] = (values - 0.5) / values[0].numel() ** 0.5 if tensor.ndim > 1 else values
    if tensors:
        _load_state(pipeline, state, tensors, "the saved version", list_running_tensor_ids(get_unsplit_model(pipeline)))


def _is_uninitialized(tensor: Tensor) -> bool:
    """A factory may leave its tensors to `model.initial_weights`, but the dry run needs plausible values."""
    if not tensor.numel() or tensor.dtype == torch.bool or tensor.is_sparse:
        return False
    magnitude = max(abs(tensor.detach().min().item()), abs(tensor.detach().max().item()))
    if not tensor.is_floating_point():
        return magnitude == torch.iinfo(torch.int64).max  # the fill value of `torch.use_deterministic_algorithms`
    if isinstance(tensor, nn.Parameter):
        return not magnitude < 1e6 or (tensor.ndim > 1 and magnitude < 1e-20)
    return bool(tensor.isnan().any())  # a mask may hold infinity


def load_tensors(
    pipeline: Pipeline, tensors: Mapping[str, Tensor], source: str, skipped_ids: Collection[int] = ()
) -> None:
    """Load every saved tensor of the model. As in `safetensors.torch.save_model`, a tied one needs only one name.

    The loss module and an extra state keep their values if `tensors` lacks them, as in a pretrained model's file.
    """
    state = get_unsplit_model(pipeline).state_dict(keep_vars=True)
    loaded_ids = {id(state[name]) for name in tensors if name in state}
    if isinstance(pipeline.loss, nn.Module):
        loss_ids = set(map(id, pipeline.loss.state_dict(keep_vars=True).values()))
        loaded_ids |= loss_ids if loaded_ids.isdisjoint(loss_ids) else set()
    loaded_ids |= {id(tensor) for name, tensor in state.items() if name.endswith(EXTRA_STATE_NAME)}
    problems = {
        "missing": [name for name, tensor in state.items() if id(tensor) not in loaded_ids],
        "unexpected": [name for name in tensors if name not in state],
        "wrong shape": [
            f"{name} is {tuple(tensor.shape)}, expected {tuple(state[name].shape)}"
            for name, tensor in tensors.items()
            if name in state and tensor.shape != state[name].shape
        ],
        "NaN": [name for name, tensor in tensors.items() if tensor.isnan().any()],
    }
    if any(problems.values()):
        details = "; ".join(f"{kind}: {_format_names(names)}" for kind, names in problems.items() if names)
        raise ConfigError(f"{source} does not fit the model. {details}")
    _load_state(pipeline, state, tensors, source, skipped_ids)


def _load_state(
    pipeline: Pipeline,
    state: Mapping[str, Tensor],
    tensors: Mapping[str, Tensor],
    source: str,
    skipped_ids: Collection[int],
) -> None:
    values = {id(state[name]): tensor for name, tensor in tensors.items() if name in state}
    with report_user_errors(f"load_state_dict, given {source},"):  # its hooks may derive other state
        state = {name: values.get(id(item), item) for name, item in state.items() if id(item) not in skipped_ids}
        load_module_state(get_unsplit_model(pipeline), state, is_strict=not skipped_ids)


def _format_names(names: list[str], limit: int = 8) -> str:
    return ", ".join(names[:limit]) + (f" and {len(names) - limit} more" if len(names) > limit else "")
