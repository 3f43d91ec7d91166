"""Sorts the keyword arguments of PyG's loaders into those that are used, ignored and refused."""

import inspect
from enum import Enum
from typing import Any

from ..errors import InvalidArgument
from ..graph import Graph, Snapshot
from ..loader import Loader

# These tune how PyG does its work, and never change a batch. Native threads do that work here.
IGNORED = {
    "collate_fn",
    "filter_per_worker",
    "in_order",
    "is_sorted",
    "multiprocessing_context",
    "num_workers",
    "persistent_workers",
    "pin_memory_device",
    "prefetch_factor",
    "worker_init_fn",
}

NOT_INDUCED = "a batch holds only the edges that were drawn, or also their reverses"

# Each of these is accepted only at PyG's default. An entry gives that default, and the reason why
# other values are refused.
UNSUPPORTED: dict[str, tuple[Any, str]] = {
    "batch_sampler": (None, "use sampler= and batch_size= instead"),
    "directed": (True, NOT_INDUCED),
    "neighbor_sampler": (None, "the servers do the sampling"),
    "replace": (False, "neighbors are drawn without replacement"),
    "transform_sampler_output": (None, "use transform= instead"),
    "weight_attr": (None, "neighbors are drawn uniformly"),
}


def loader_options(given: dict[str, Any]) -> dict[str, Any]:
    """The arguments to pass on to `shoal.Loader`."""
    ours = inspect.signature(Loader).parameters
    options = {}
    for name, value in given.items():
        if name in ours and ours[name].kind is inspect.Parameter.KEYWORD_ONLY:
            options[name] = value
        elif name in UNSUPPORTED:
            default, reason = UNSUPPORTED[name]
            if type(value) is not type(default) or value != default:
                raise InvalidArgument(f"{name} is not supported: {reason}")
        elif name not in IGNORED and name not in ("generator", "time_attr"):
            raise InvalidArgument(f"this loader has no argument {name}: leave it out")
    # Times always come from the graph in the cluster, so the name in `time_attr` is not used.
    if given.get("time_attr") is not None and options.get("input_time") is None:
        raise InvalidArgument(
            "time_attr needs the seeds' times: pass input_time or edge_label_time. To sample each"
            " seed as of its own time, as PyG does, pass input_time=data[time_attr][input_nodes]"
        )
    # PyTorch writes "no timeout" as 0, and "in order" as None.
    if options.get("timeout") == 0:
        del options["timeout"]
    if options.get("shuffle", False) is None:
        del options["shuffle"]
    if (generator := given.get("generator")) is not None:
        if not hasattr(generator, "initial_seed"):
            raise InvalidArgument(f"generator must be a torch.Generator, not {generator!r}")
        options.setdefault("seed", generator.initial_seed())
    return options


def is_bidirectional(subgraph_type: Any) -> bool:
    name = subgraph_type.value if isinstance(subgraph_type, Enum) else subgraph_type
    if name not in ("directional", "bidirectional"):
        raise InvalidArgument(f"subgraph_type={name!r} is not supported: {NOT_INDUCED}")
    return bool(name == "bidirectional")


def refuse_types(name: str, value: Any, graph: Graph | Snapshot) -> None:
    """PyG names a node or edge type with a string, or with a tuple that begins with one."""
    while isinstance(value, tuple) and value and not graph._names.exist:
        value = value[0]
    if isinstance(value, str):
        raise InvalidArgument(
            f"{name} names a type, but node and edge types are not supported: make them features"
        )
