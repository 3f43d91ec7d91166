# One gRPC `Sample` got a server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A call of under 30 kB with the read token took over 1 GiB: with `induced`, or as of a time through a hub of a relation without times.

**Cause.** Only a single round was held to the call's allowance. Those two reads gather many rounds, and held their sum to the limit of a batch. So did the paging of a hub's list.

**Fix.** All that collect edges ask `Focus::most_edges`, and count the batch's other relations too. The cache of creation times in `existing.rs` is bounded by the same number.
Reads share a shuttle only if their allowances are equal, since a shared batch had the driver's allowance once for each rider.

**Test.** `python/tests/regressions/test_uneven_memory.py`: `test_a_grpc_sample_of_many_rounds_keeps_to_its_allowance`.

**Cost.** Such calls are refused as too large, as others of their size were.
