"""Tensors over a result's arrays. Only NumPy passes between us and PyTorch, so any version does."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray


def rows_tensor(x: NDArray[Any]) -> torch.Tensor:
    """Rows in their true type, sharing `x`'s memory."""
    if x.dtype == np.uint16:
        return torch.from_numpy(x.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(x)
