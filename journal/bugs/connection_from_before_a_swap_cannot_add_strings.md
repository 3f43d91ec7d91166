# A connection from before a swap could not add string ids

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Its first type with string ids was refused, and the table of strings was made for the other graph.

**Cause.** Python ran `shoal add-type` with the name that the connection had begun with.

**Fix.** It passes the graph's history, and the command looks up the name that this has now.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_a_connection_from_before_a_swap_adds_strings_to_its_own_graph`.

**Cost.** A swap during the command itself still makes the call fail. It can then be made again.
