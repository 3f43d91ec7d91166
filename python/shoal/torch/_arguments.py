"""Sorts the keyword arguments of PyG's loaders into those that are used, ignored and refused."""

import inspect
from enum import Enum
from typing import Any

from torch_geometric.sampler import NumNeighbors

from .. import _checks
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

SUBGRAPH_TYPES = ("directional", "bidirectional", "induced")

# Each of these is accepted only at PyG's default. An entry gives that default, and the reason why
# other values are refused.
UNSUPPORTED: dict[str, tuple[Any, str]] = {
    "batch_sampler": (None, "use sampler= and batch_size= instead"),
    "neighbor_sampler": (None, "the servers do the sampling"),
    "replace": (False, "neighbors are drawn without replacement"),
    "transform_sampler_output": (None, "use transform= instead"),
}


def loader_options(given: dict[str, Any], times: str) -> dict[str, Any]:
    """The arguments to pass on to `shoal.Loader`. `times` is the loader's word for `input_time`."""
    ours = inspect.signature(Loader).parameters
    options = {}
    for name, value in given.items():
        if name in ours and ours[name].kind is inspect.Parameter.KEYWORD_ONLY:
            options[name] = value
        elif name in UNSUPPORTED:
            default, reason = UNSUPPORTED[name]
            if type(value) is not type(default) or value != default:
                raise InvalidArgument(f"{name} is not supported: {reason}")
        elif name not in IGNORED and name not in ("directed", "generator", "time_attr"):
            raise InvalidArgument(f"this loader has no argument {name}: leave it out")
    if given.get("time_attr") is not None and options.get("input_time") is None:
        raise InvalidArgument(
            f"time_attr needs the seeds' times, but {times!r} is not set. To sample each seed as of"
            " its own time, as PyG does, pass input_time=data[time_attr][input_nodes]"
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


def subgraph_type(given: Any, is_directed: Any) -> str:
    """One of `SUBGRAPH_TYPES`. PyG's older word for an induced subgraph is `directed=False`."""
    name = given.value if isinstance(given, Enum) else given
    if name not in SUBGRAPH_TYPES:
        raise InvalidArgument(f"subgraph_type must be one of {SUBGRAPH_TYPES}, not {name!r}")
    return str(name) if _checks.flag("directed", is_directed) else "induced"


def fanouts(given: Any, graph: Graph | Snapshot) -> Any:
    """The fanouts as a list or a dict, even if they were given as PyG's `NumNeighbors`."""
    if not isinstance(given, NumNeighbors):
        return given
    named = given.values if isinstance(given.values, dict) else {}
    relations = graph._schema.relations if graph._schema.is_typed else {}
    keys = [key for key, it in relations.items() if it.added is None]
    keys += [it.to_tuple() for it in named if it.to_tuple() not in keys]
    return given.get_values(keys or None)
