# A repeated header with a byte order mark became an edge

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two files from Excel were joined, and the graph gained two nodes.

**Cause.** The mark was taken off the first header alone.

**Fix.** A repeat may have a mark, also before quotes. A repeat in another order or case is refused.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_repeated_header_is_no_edge`.

**Cost.** None.
