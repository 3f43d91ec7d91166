# One erasure stopped the loaders of 239b0ff6 on the live graph

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Such a client waited for its whole timeout whenever it listed the nodes, for good.

**Cause.** A scan has a blank for each erased node. That client asked for the blank's id, and took the refusal for a replica that is behind.

**Fix.** For a client that knows no erasures, a scan leaves out the nodes that had been erased by its epoch. Those that were erased later keep their blanks: closing up between two pages would make it miss a node in silence.

**Test.** `test_old_programs.py`, with the real client.

**Cost.** Each page of such a client's scan goes over the partition's erased nodes. It still fails on a snapshot from before an erasure, as the manual says.
