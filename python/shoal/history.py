"""The name of a history, and what tells its epochs from those that a disk image has replaced."""

import codecs
from typing import Any, SupportsIndex

# The version of pickle that `torch.save` writes. `pickle` and `copy` use later ones.
TORCH_SAVE_PROTOCOL = 2


class History(str):
    """Names one history of a graph. Its text is the same through restarts, failovers and repairs.

    Servers whose disks were all put back from images cannot tell that from a restart. They keep the
    text, and use epoch numbers again. Only `mark` tells those epochs from the earlier ones.
    """

    mark: str
    """The text to save beside an epoch, and to pass as `history=` later.

    It adds which leader of the catalog committed the newest epoch that the client had seen. So it
    changes as the graph is written, and is not for comparing.
    """

    def __new__(cls, mark: str) -> "History":
        history = super().__new__(cls, name_in(mark))
        history.mark = mark
        return history

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        if int(protocol) > TORCH_SAVE_PROTOCOL:
            return History, (self.mark,)
        # `torch.load` refuses a checkpoint that holds an unknown class, so this one gets the plain
        # text. Of the functions that it allows by default, only this one returns a string.
        return codecs.encode, (codecs.encode(self, "rot13"), "rot13")


def name_in(history: str) -> str:
    """The plain name of a history, given that name or a mark."""
    return str(history).partition(".")[0]


def mark_in(history: str | None) -> str | None:
    """The mark in what a user gave as `history=`, if it has one."""
    if isinstance(history, History):
        return history.mark
    return history if history is not None and "." in history else None
