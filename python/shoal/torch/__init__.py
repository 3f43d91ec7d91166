"""Shoal for PyTorch Geometric. Needs the `torch` extra.

`NeighborLoader` and `LinkNeighborLoader` stand in for PyG's, and are the fast way to train.
`FeatureStore`, `GraphStore` and `NeighborSampler` are a remote backend for PyG's own `NodeLoader`
and `LinkLoader`.
"""

from importlib.util import find_spec

if not (find_spec("torch") and find_spec("torch_geometric")):
    raise ImportError('shoal.torch needs PyTorch Geometric: pip install ".[torch]" in the clone')

from . import _inference  # noqa: F401
from .backend import FeatureStore, GraphStore, NeighborSampler
from .distributed import in_step
from .importing import import_data
from .link_loader import LinkNeighborLoader, to_data
from .loader import NeighborLoader

__all__ = [
    "FeatureStore",
    "GraphStore",
    "LinkNeighborLoader",
    "NeighborLoader",
    "NeighborSampler",
    "import_data",
    "in_step",
    "to_data",
]
