# Removals that waited on a hub let one read get every server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 100,000 removals from one hub were ahead of the clock. One batch of 256 of its customers got servers of 500 MiB killed.

**Cause.** A read copied all of a list's waiting removals once for each subgraph that reached it, for 256 lists at a time. A draw by weight took six times as much again.

**Fix.** Subgraphs that heed the same removals share one copy. And a block of lists ends once it has 16,384 of them (`Gaps::blocks`), which bounds the memory for subgraphs at different times, and for draws by weight.

**Test.** `crates/graph/tests/uneven.rs`: `subgraphs_that_reach_a_hub_do_not_each_take_memory_for_its_waiting_removals`.

**Cost.** None without waiting removals. Subgraphs that heed different ones, and draws by weight, still take time for each of the hub's.
