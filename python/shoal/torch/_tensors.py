"""Wraps a result's arrays in tensors.

Shoal hands PyTorch only NumPy arrays, so it is not built against any one version of PyTorch.
"""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from ..errors import InvalidArgument


def rows_tensor(x: NDArray[Any]) -> torch.Tensor:
    """Rows in their true type, sharing `x`'s memory."""
    if x.dtype == np.uint16:
        return torch.from_numpy(x.view(np.int16)).view(torch.bfloat16)
    if x.dtype == np.uint8:
        return torch.from_numpy(x).view(torch.float8_e4m3fn)
    return torch.from_numpy(x)


def labels_tensor(name: str, labels: Any) -> torch.Tensor:
    """A copy of the labels that a caller passed, as a tensor."""
    try:
        if isinstance(labels, torch.Tensor):
            return labels.clone()
        return torch.from_numpy(np.array(labels))
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidArgument(f"{name} must be a tensor or an array of numbers: {error}") from None
