# The checker saw a pin lack two nodes, in a long history

**Status:** open

**Found by.** `shoal check --long-history --seed 2 --seeds 1 --faults 14 --servers 5,3`, once, at `1ca165d3`.

**How it showed.** Two of 42,293 reads asked a pin for nodes that the oracle had there, and were told that the graph has no such node.

**Cause.** Not known. Either the service or the oracle may be wrong.

**Fix.** None yet.

**Test.** None but that command.
