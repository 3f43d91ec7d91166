"""A group's rows in a batch whose matrix a device has yet to assemble."""

from dataclasses import dataclass, replace
from typing import Any

from numpy.typing import NDArray

from . import _native
from ._checks import Ids


@dataclass(frozen=True, eq=False)
class Scattered:
    """Stands for the matrix inside a loader. The client's `Assembly` explains the fields."""

    rows: NDArray[Any]
    """The distinct rows that the device's cache lacks."""
    sources: Ids
    moves: Ids
    lengths: list[int]
    loan: _native.Loan | None
    order: Ids | None = None
    """Which rows of the assembled matrix the batch has, if not all of them in order."""

    def take(self, indices: Ids, axis: int) -> "Scattered":
        """Selects rows, as an array's method does."""
        assert axis == 0
        assert self.order is None
        return replace(self, order=indices)

    def arrays(self) -> list[NDArray[Any]]:
        return [self.rows, self.sources, self.moves]
