"""Stops ranks that compare nothing from starting on different graphs.

Each rank finds its graph by name as it connects. If `shoal swap` runs while a job starts, the early
ranks get one graph and the late ones another, with other partitions and later writes. A late rank
cannot tell. An early one can, since the name is no longer its graph's.
"""

from contextlib import suppress

from . import _native
from .errors import OtherHistory, Unavailable
from .graph import Graph, Snapshot, live_graph

# The catalog has this share of a batch's timeout to answer, up to this long.
SHARE, MOST_SECONDS = 0.25, 5.0


def refuse_a_swapped_graph(graph: Graph | Snapshot, timeout: float | None) -> None:
    """Raises if the graph has been swapped since it was connected to.

    Reads do not depend on the catalog, so its silence is no error.
    """
    # Ranks that were given `history=` have all got the same graph, or none.
    if live_graph(graph)._settings.get("has_history"):
        return
    seconds = min(SHARE * (timeout or graph._client.timeout()), MOST_SECONDS)
    with suppress(Unavailable):
        if not _native.has_its_name(graph._source, seconds):
            raise OtherHistory(
                "this rank's graph has been swapped since it connected, so other ranks may be on"
                " the other graph: start the job again. To stay with one graph through a swap,"
                " connect all ranks with the same history="
            )
