"""The files beside `model.safetensors` with which `from_pretrained` loads the model that was trained."""

import copy
import json
import logging
import sys
from contextlib import suppress
from typing import Any

import torch

from kinetic.backends.pytorch.huggingface.splitting import is_transformers_model
from kinetic.storage.checkpoint_format import ADAPTER_CONFIG_NAME, ADAPTER_MODEL_NAME, BASE_MODEL_NAME

_ADAPTER_PREFIX = "base_model.model."  # of the names in a file of PEFT
_WRAPPED_LAYER_NAMES = ("base_layer", "original_module", "token_adapter")  # under which PEFT keeps replaced layers

logger = logging.getLogger(__name__)


def list_model_files(model: Any) -> tuple[dict[str, str], dict[str, dict[str, str]]]:
    """Return `ChainProfile.model_files` and `ChainProfile.model_tensor_files`."""
    if not is_transformers_model(model):
        return {}, {}
    config = copy.deepcopy(model.config)
    config.architectures = [type(model).__name__]
    _set_dtype(config, model.dtype)
    vars(config).pop("transformers_weights", None)  # of the checkpoint that the factory has loaded
    texts = {"generation_config.json": model.generation_config.to_json_string()} if model.can_generate() else {}
    if not (adapters := _list_active_adapters(model)):
        return texts | {"config.json": config.to_json_string()}, {}
    if len(adapters) > 1 or (tensor_files := _split_adapter_tensors(model, adapters[0])) is None:
        logger.warning(
            "from_pretrained cannot load this model's adapters, so its checkpoints have no config.json; load "
            "model.safetensors into the factory's model with load_state_dict"
        )
        return {}, {}
    fields = json.loads(config.to_json_string()) | {"transformers_weights": BASE_MODEL_NAME}
    texts |= {"config.json": _encode_fields(fields), ADAPTER_CONFIG_NAME: _encode_adapter_config(model, adapters[0])}
    return texts, tensor_files


def _set_dtype(config: Any, dtype: Any) -> None:
    """A configuration keeps the dtype with which the model was loaded, and `from_pretrained` converts to that."""
    config.dtype = dtype
    for name in config.sub_configs:
        if (part := getattr(config, name, None)) is not None:
            _set_dtype(part, dtype)


def _list_active_adapters(model: Any) -> list[str]:
    """Ask the layers, because a model that PEFT has adapted directly does not know of its adapters."""
    layers = [layer for layer in model.modules() if any(hasattr(layer, name) for name in _WRAPPED_LAYER_NAMES)]
    return sorted({name for layer in layers for name in getattr(layer, "active_adapters", ())})


def _split_adapter_tensors(model: Any, adapter: str) -> dict[str, dict[str, str]] | None:
    """Return None unless the file of `adapter` only renames tensors of the model.

    The base model is exported too, because the factory may have resized, initialized or unfrozen some of its layers.
    """
    if adapter not in getattr(model, "peft_config", ()):
        return None
    state = model.state_dict()
    adapter_state = sys.modules["peft"].get_peft_model_state_dict(model, state, adapter)
    names = {(tensor.data_ptr(), tensor.shape): name for name, tensor in state.items()}
    keys = {name: (tensor.data_ptr(), tensor.shape) for name, tensor in adapter_state.items()}
    if not all(key in names for key in keys.values()):
        return None
    base_names = {
        ".".join(part for part in name.split(".") if part not in _WRAPPED_LAYER_NAMES): name
        for name in state
        if model.peft_config.keys().isdisjoint(name.split("."))
    }
    if not _list_base_names(model) <= base_names.keys():  # `from_pretrained` would draw the missing tensors
        return None
    adapter_names = {  # PEFT loads DoRA's magnitudes with or without the suffix, and Transformers only with it.
        _ADAPTER_PREFIX + name + ".weight" * name.endswith("lora_magnitude_vector"): names[key]
        for name, key in keys.items()
    }
    return {BASE_MODEL_NAME: base_names, ADAPTER_MODEL_NAME: adapter_names}


def _list_base_names(model: Any) -> set[str]:
    """Return the tensors of the model without adapters, or none if its class needs further arguments."""
    with suppress(TypeError), torch.device("meta"):
        return set(type(model)(copy.deepcopy(model.config)).state_dict())
    return set()


def _encode_adapter_config(model: Any, adapter: str) -> str:
    fields = model.peft_config[adapter].to_dict()
    if isinstance(fields.get("init_lora_weights"), str):  # PiSSA, for one, would change the base weights a second time
        fields["init_lora_weights"] = True
    return _encode_fields(fields)


def _encode_fields(fields: dict[str, Any]) -> str:
    return json.dumps(fields, indent=2, sort_keys=True, default=sorted) + "\n"  # PEFT keeps module names in sets
