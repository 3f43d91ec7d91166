# The last step of erasing a hub stopped all reads and writes

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Erasing a merchant with 5 million payments stopped every reader and writer for seconds. On 64 machines, 200 trainers stood for 11 s.

**Cause.** The steps' holes filled the log, so compaction cut it. The last step then searched every list for what had been written since the trace, while it held the applier, and no read may use a replica that lacks an erasure. Each step also copied all the holes of the hub's own list.

**Fix.** [Replicas watch the nodes](../erasing.md#steps-that-do-not-grow-with-the-hub) from the first step on, and the gateway hides what they have noted in further steps. The nodes' own lists get no holes. In the script's one run, on four shared cores, the erasure took 28 s, and no reader paused for over 0.1 s, nor the writer for over 0.2 s.

**Test.** `a_hubs_own_list_gets_no_holes` and the test after it in `graph/tests/graph/erasing.rs`, and `test_erasures.py::test_a_hub_that_is_written_to_while_it_is_erased_loses_all_its_edges`.

**Cost.** Format level 3. Each erasure asks every partition once more.
