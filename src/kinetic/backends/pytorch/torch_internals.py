"""Every private name of PyTorch that Kinetic uses. Check this module first when a release of PyTorch breaks a test."""

import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _BatchNorm
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.optim import Optimizer
from torch.utils._python_dispatch import TorchDispatchMode as TorchDispatchMode
from torch.utils._pytree import tree_leaves as tree_leaves
from torch.utils._pytree import tree_map_only as tree_map_only
from torch.utils.hooks import RemovableHandle

EXTRA_STATE_NAME = "_extra_state"  # the key of `get_extra_state` in a layer's `state_dict`
STEP_FLAG_NAME = "_opt_called"  # an optimizer's attribute; a scheduler warns if it steps while that is unset

# Each takes lists of tensors, and starts one kernel for all of them on a GPU.
add_tensors, copy_tensors, multiply_tensors = torch._foreach_add_, torch._foreach_copy_, torch._foreach_mul_
disable_tensor_subclasses = torch._C.DisableTorchFunctionSubclass
compute_norms = torch._foreach_norm


def is_functional(operator: Any) -> bool:
    """Return whether an operator of `torch.ops` leaves its arguments unchanged."""
    return not operator._schema.is_mutable


def is_higher_order(operator: Any) -> bool:
    """Return whether `operator` takes functions, as `torch.cond` does. A dispatch mode does not see their operators."""
    return isinstance(operator, torch._ops.HigherOrderOperator)


def list_written_arguments(operator: Any, args: Sequence[Any], kwargs: Mapping[str, Any]) -> list[Any]:
    return [
        args[index] if index < len(args) else kwargs.get(argument.name)
        for index, argument in enumerate(operator._schema.arguments)
        if argument.alias_info and argument.alias_info.is_write
    ]


def is_batch_norm(layer: nn.Module) -> bool:
    return isinstance(layer, _BatchNorm)


def is_spectral_norm(layer: nn.Module) -> bool:
    return isinstance(layer, _SpectralNorm)


def get_children(module: nn.Module) -> Mapping[str, nn.Module | None]:
    """Unlike `named_children`, it has every use of a layer, such as a shared activation."""
    return module._modules


def set_children(module: nn.Module, children: dict[str, nn.Module | None]) -> None:
    """Unlike `add_module`, this leaves a shallow copy's original unchanged."""
    module._modules = children


def copy_layer(layer: nn.Module) -> nn.Module:
    """Return a shallow copy from which a parameter can be removed. A parametrized layer refuses `copy.copy`."""
    result = object.__new__(type(layer))
    vars(result).update(vars(layer), _parameters=dict(layer._parameters))
    return result


def remove_tensor(layer: nn.Module, name: str) -> None:
    """Unlike `del`, this also works for a parametrized tensor's original."""
    layer._parameters.pop(name, None)
    layer._buffers.pop(name, None)


def is_persistent(layer: nn.Module, buffer_name: str) -> bool:
    return buffer_name not in layer._non_persistent_buffers_set


def move_own_tensors_to_host(layer: nn.Module) -> None:
    layer._apply(lambda tensor: tensor.cpu(), recurse=False)  # type: ignore[no-untyped-call]


def has_module_hooks(module: nn.Module) -> bool:
    return any((module._forward_pre_hooks, module._forward_hooks, module._backward_pre_hooks, module._backward_hooks))


def has_forward_hooks(layer: nn.Module, hook_id: int) -> bool:
    return hook_id in layer._forward_pre_hooks


def set_forward_hooks(
    layer: nn.Module,
    hook_id: int,
    pre_hook: Callable[..., Any],
    post_hook: Callable[..., Any],
    *,
    prepend: bool = False,
    always_call: bool = False,
) -> RemovableHandle:
    """Register both hooks under one id. The options are those of `register_forward_hook`, for `post_hook`.

    `torch.compile` compiles a layer again if its hooks have other ids, which the public methods would give them.
    """
    layer._forward_pre_hooks[hook_id], layer._forward_hooks[hook_id] = pre_hook, post_hook
    if prepend:
        layer._forward_hooks.move_to_end(hook_id, last=False)  # type: ignore[attr-defined]
    if always_call:
        layer._forward_hooks_always_called[hook_id] = True
    other_tables = [layer._forward_hooks, layer._forward_hooks_always_called]
    handle = RemovableHandle(layer._forward_pre_hooks, extra_dict=other_tables)
    handle.id = hook_id
    return handle


def list_gradient_hooks(tensor: Tensor) -> list[Callable[..., Any]]:
    return list((tensor._backward_hooks or {}).values())


def has_post_accumulate_hooks(tensor: Tensor) -> bool:
    return bool(tensor._post_accumulate_grad_hooks)


def get_write_count(tensor: Tensor) -> int:
    """Return the counter that each in-place operation increments."""
    return tensor._version


def list_sparse_parts(tensor: Tensor) -> list[Tensor]:
    """Unlike `indices` and `values`, this accepts a COO tensor that is not coalesced."""
    return [tensor._indices(), tensor._values()]


def get_node_number(node: Any) -> int:
    """Return the number of an autograd node. A thread numbers its nodes in the order of their creation."""
    return int(node._sequence_nr())


def list_gradient_dtypes(node: Any) -> list[torch.dtype]:
    return [item.dtype for item in node._input_metadata]


def has_saved_tensor_hooks(node: Any) -> bool:
    saved = [getattr(node, name) for name in dir(node) if name.startswith("_raw_saved_")]
    return any(getattr(item, "unpack_hook", None) for item in tree_leaves(saved))


def get_step_pre_hooks(optimizer: Optimizer) -> dict[Any, Any]:
    """See `get_step_post_hooks`."""
    return getattr(optimizer, "_optimizer_step_pre_hooks", {})


def get_step_post_hooks(optimizer: Optimizer) -> dict[Any, Any]:
    """Return the optimizer's own table. A wrapper that does not call the base class's constructor has none."""
    return getattr(optimizer, "_optimizer_step_post_hooks", {})


def list_step_hooks(optimizer: Optimizer) -> list[Any]:
    return [*get_step_pre_hooks(optimizer).values(), *get_step_post_hooks(optimizer).values()]


def is_compiler_imported() -> bool:
    """The compiler is slow to import, and only `torch.compile` does so."""
    return "torch._dynamo" in sys.modules


def get_uncompiled(function: Any) -> Any:
    return getattr(function, "_orig_mod", function)


def allow_retained_graphs() -> None:
    """Keep `torch.compile` on this thread from reusing saved tensors, because a graph gets several backward passes."""
    if config := sys.modules.get("torch._functorch.config"):
        config.donated_buffer = False  # type: ignore[attr-defined]
