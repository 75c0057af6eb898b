"""The saved names of a module's tensors. `names` maps each local name to them; a tied tensor has several."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from itertools import chain

from torch import Tensor, nn

HEAD_PREFIX = "predictor/"


def name_head_tensors(module: nn.Module) -> dict[str, list[str]]:
    names_by_id = defaultdict(list)
    for name, tensor in module.state_dict(keep_vars=True).items():
        names_by_id[id(tensor)].append(HEAD_PREFIX + name)
    tensors = chain(module.named_parameters(), module.named_buffers())
    return {local_name: names_by_id[id(tensor)] for local_name, tensor in tensors if id(tensor) in names_by_id}


def select_tensors(module: nn.Module, names: Mapping[str, list[str]]) -> dict[str, Tensor]:
    tensors = dict(chain(module.named_parameters(), module.named_buffers()))
    return {name: tensors[local_name] for local_name, aliases in names.items() for name in aliases}


def sort_names(names: Mapping[str, list[str]], order: Iterable[str]) -> dict[str, list[str]]:
    """Return `names` in `order`, because a module's own order may differ between processes, as that of a set does."""
    indices = defaultdict(int, {name: index for index, name in enumerate(order)})
    pairs = [
        (local_name, sorted(aliases, key=lambda name: indices.get(name, len(indices))))
        for local_name, aliases in names.items()
    ]
    return dict(sorted(pairs, key=lambda pair: indices[pair[1][0]]))


def select_trainable(module: nn.Module, names: Mapping[str, list[str]]) -> dict[str, nn.Parameter]:
    parameters = {name: parameter for name, parameter in module.named_parameters() if parameter.requires_grad}
    return {aliases[0]: parameters[local_name] for local_name, aliases in names.items() if local_name in parameters}
