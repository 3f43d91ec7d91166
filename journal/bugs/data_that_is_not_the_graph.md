# A loader took a `Data` with other edges or other times than the graph's

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A `Data` with the graph's degrees but other edges was accepted, and batches had the graph's edges. And `time_attr="settled"` sampled by the imported `booked`, so batches held payments that settled after their seed's time.

**Cause.** Only degrees were compared, and the name in `time_attr` was not looked at.

**Fix.** The loader hashes each edge's ends, with its time if `time_attr` is given, and compares the sum with the graph's. With a window, each of the graph's hashes must be among the `Data`'s.
Checking each batch would cost less, but it would miss the edges that a batch lacks, and ranks would raise at different steps.

**Test.** `test_torch_loader.py`: `test_a_data_that_is_not_the_graph_is_refused`. `test_torch_time.py`: `test_time_attr_must_name_the_times_of_the_graph`.

**Cost.** The first loader of a `Data` in a process reads all of the graph's edges. A node with over 8 million neighbors is read in pages: at first only its degree was compared. `regressions/test_ways_to_a_batch.py` tests that.
