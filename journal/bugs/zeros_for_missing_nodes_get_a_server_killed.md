# Reads with `missing="zeros"` got a server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Six gRPC calls for 16,000 unknown nodes with wide rows took over 1 GiB.

**Cause.** The rows of zeros were added after the only check of a batch's size.

**Fix.** `Focus::check_row_bytes` counts them with the fetched rows before they are made. So the call moves on to an allowance that the budget must promise, or is refused.

**Test.** `python/tests/regressions/test_uneven_memory.py`: `test_zeros_for_missing_nodes_count_as_rows`.

**Cost.** None.
