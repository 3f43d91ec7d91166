# With feeds, a new node with an undated row outlives the window

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `--drop-idle` and feeds, a write had edges at 10 and 50, and created a node by the first, with a row that had no time. The row got 10, but the node stayed until 50 had left the window.

**Cause.** A slower feed may yet create the node sooner, and the row then holds from 50. So `Part::date` counts the node as active at 50 in any case.

**Fix.** By the [rules of time](../time-rules.md), the row does hold from 50, with or without a new node, and a graph with feeds refuses it. Keeping the earlier rule would have needed a new table in the directory,
to raise the node's activity once a slower feed had created it sooner.

**Test.** `regressions/test_dating.py`: `test_a_row_without_a_time_holds_from_the_last_edge_also_in_a_new_node`.

**Cost.** One more version for each such node.
