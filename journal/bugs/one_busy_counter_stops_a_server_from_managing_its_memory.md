# One node with a row each second stopped a server from managing its memory

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a loader with `time_slice` had run, one thread spun, and the server ignored a lower limit for over 40 seconds.

**Cause.** `Focus::versions_of` looked for each of a node's versions among all those before it, in the loop that also evicts.

**Fix.** It merges the ranges of times first, so each version comes once and in order.

**Test.** `crates/graph/tests/uneven.rs`: `so_are_those_of_one_counter_that_changes_all_the_time`.

**Cost.** None.
