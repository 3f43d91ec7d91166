"""Stops ranks that compare nothing from training on different graphs.

Each rank finds its graph by name as it connects. If `shoal swap` runs while a job starts, the early
ranks get one graph and the late ones another, with other partitions and later writes. A late rank
cannot tell. An early one can, since the name is no longer its graph's.
"""

import time
from contextlib import suppress

from . import _native
from .errors import OtherHistory, Unavailable
from .graph import Graph, Snapshot, live_graph

# A swapped-out graph's lag counts from the swap. A batch with less than this gives no cause to ask.
SUSPECT_LAG_SECONDS = 1.0
# Within a pass, the cluster is asked at most this often.
INTERVAL_SECONDS = 10.0
# The catalog has this share of a batch's timeout to answer, up to this long.
SHARE, MOST_SECONDS = 0.25, 5.0


class SwapGuard:
    """Raises once the graph of a loader that was given `rank=` has been swapped."""

    def __init__(self, graph: Graph | Snapshot, timeout: float | None) -> None:
        self._seconds = min(SHARE * (timeout or graph._client.timeout()), MOST_SECONDS)
        self._graph, self._asked_at = graph, -INTERVAL_SECONDS
        # Ranks that were given `history=` have all got the same graph, or none.
        self._is_needed = not live_graph(graph)._settings.get("has_history")

    def check(self) -> None:
        """Asks the cluster. Reads do not depend on the catalog, so its silence is no error."""
        with suppress(Unavailable):
            if self._is_needed and not _native.has_its_name(self._graph._source, self._seconds):
                raise OtherHistory(
                    "this rank's graph has been swapped since it connected, so other ranks may be"
                    " on the other graph: start the job again. To stay with one graph through a"
                    " swap, connect all ranks with the same history="
                )

    def note_lag(self, lag: float) -> None:
        """Checks if a batch has been as stale as those of a swapped-out graph are."""
        is_due = time.monotonic() >= self._asked_at + INTERVAL_SECONDS
        if isinstance(self._graph, Graph) and lag > SUSPECT_LAG_SECONDS and is_due:
            self.check()
            self._asked_at = time.monotonic()
