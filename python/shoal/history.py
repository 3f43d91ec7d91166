"""The name of a history, and what tells its epochs from those that a disk image has replaced."""

import codecs
import re
from typing import Any, SupportsIndex

from .errors import InvalidArgument

# The version of pickle that `torch.save` writes. `pickle` and `copy` use later ones.
TORCH_SAVE_PROTOCOL = 2
MARK = r"[0-9a-f]{16}\.\d+\.[0-9a-f]+\.\d+"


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

    # The mark of a snapshot's own epoch, which servers remember for as long as that can be read.
    _own: str | None

    def __new__(cls, mark: str, own: str | None = None) -> "History":
        history = super().__new__(cls, mark.partition(".")[0])
        history.mark, history._own = mark, own
        return history

    def __reduce_ex__(self, protocol: SupportsIndex) -> tuple[Any, ...]:
        if int(protocol) > TORCH_SAVE_PROTOCOL:
            return History, (self.mark,), {"_own": self._own}
        # `torch.load` refuses a checkpoint that holds an unknown class, so this one gets the plain
        # text. Of the functions that it allows by default, only this one returns a string.
        return codecs.encode, (codecs.encode(self, "rot13"), "rot13")


class Stamped:
    """Something that has an `epoch` and a `history`."""

    @property
    def stamp(self: Any) -> str:
        """Its epoch and its history in one plain string, to save for later.

        Give it to `graph.snapshot(stamp)` or `connect(min_epoch=stamp)`. They raise `OtherHistory`
        if the graph has since been replaced or restored, and so never give other contents.
        """
        return f"{self.epoch}@{self.history._own or self.history.mark}"


def unstamp(at: Any, history: str | None) -> tuple[Any, str | None]:
    """The epoch or pin that a user gave, and the mark to check, from a stamp or from `history=`."""
    mark = history.mark if isinstance(history, History) else history
    if mark is not None and not (isinstance(mark, str) and re.fullmatch(MARK, mark)):
        raise InvalidArgument(
            f"{history!r} is not a history's mark, and a name alone cannot show that an epoch still"
            " has its contents: save `history.mark`, or the `stamp` of a batch, snapshot or ack"
        )
    if not (stamp := isinstance(at, str) and re.fullmatch(rf"(\d+)@({MARK})", at)):
        return at, mark
    if mark is not None:
        raise InvalidArgument("a stamp holds its history, so leave out history=")
    return int(stamp[1]), stamp[2]
