"""The files beside `model.safetensors` with which `from_pretrained` loads the model that was trained."""

import copy
import json
import logging
from typing import Any

from kinetic.backends.pytorch.huggingface.splitting import is_transformers_model
from kinetic.storage.checkpoint_format import ADAPTER_CONFIG_NAME, ADAPTER_MODEL_NAME, BASE_MODEL_NAME

_ADAPTER_PREFIX = "base_model.model."  # of the names in a file of PEFT
_WRAPPED_LAYER_NAMES = ("base_layer", "original_module")  # under which PEFT keeps the layers that it replaces

logger = logging.getLogger(__name__)


def list_model_files(model: Any) -> tuple[dict[str, str], dict[str, dict[str, str]]]:
    """Return `ChainProfile.model_files` and `ChainProfile.model_tensor_files`."""
    if not is_transformers_model(model):
        return {}, {}
    config = copy.deepcopy(model.config)
    config.architectures = [type(model).__name__]
    _set_dtype(config, model.dtype)
    texts = {"generation_config.json": model.generation_config.to_json_string()} if model.can_generate() else {}
    if not getattr(model, "peft_config", None):
        return texts | {"config.json": config.to_json_string()}, {}
    if (tensor_files := _split_adapter_tensors(model)) is None:
        logger.warning(
            "from_pretrained cannot load this model's adapters, so its checkpoints have no config.json; load "
            "model.safetensors into the factory's model with load_state_dict"
        )
        return {}, {}
    fields = json.loads(config.to_json_string()) | {"transformers_weights": BASE_MODEL_NAME}
    texts |= {"config.json": _encode_fields(fields), ADAPTER_CONFIG_NAME: _encode_adapter_config(model)}
    return texts, tensor_files


def _set_dtype(config: Any, dtype: Any) -> None:
    """A configuration keeps the dtype with which the model was loaded, and `from_pretrained` converts to that."""
    config.dtype = dtype
    for name in config.sub_configs:
        if (part := getattr(config, name, None)) is not None:
            _set_dtype(part, dtype)


def _split_adapter_tensors(model: Any) -> dict[str, dict[str, str]] | None:
    """Return None unless the model has one active adapter, whose file only renames tensors of the model.

    The base model is exported too, because the factory may have resized, initialized or unfrozen some of its layers.
    """
    if len(model.active_adapters()) != 1:
        return None
    state = model.state_dict()
    names = {(tensor.data_ptr(), tensor.shape): name for name, tensor in state.items()}
    keys = {name: (tensor.data_ptr(), tensor.shape) for name, tensor in model.get_adapter_state_dict().items()}
    if not all(key in names for key in keys.values()):
        return None
    base_names = {
        ".".join(part for part in name.split(".") if part not in _WRAPPED_LAYER_NAMES): name
        for name in state
        if model.peft_config.keys().isdisjoint(name.split("."))
    }
    adapter_names = {  # PEFT loads DoRA's magnitudes with or without the suffix, and Transformers only with it.
        _ADAPTER_PREFIX + name + ".weight" * name.endswith("lora_magnitude_vector"): names[key]
        for name, key in keys.items()
    }
    return {BASE_MODEL_NAME: base_names, ADAPTER_MODEL_NAME: adapter_names}


def _encode_adapter_config(model: Any) -> str:
    fields = model.peft_config[model.active_adapters()[0]].to_dict()
    if isinstance(fields.get("init_lora_weights"), str):  # PiSSA, for one, would change the base weights a second time
        fields["init_lora_weights"] = True
    return _encode_fields(fields)


def _encode_fields(fields: dict[str, Any]) -> str:
    return json.dumps(fields, indent=2, sort_keys=True, default=sorted) + "\n"  # PEFT keeps module names in sets
