# A graph from format 10 got a window without a limit on jumps

**Status:** fixed

**Found by.** A tester.

**How it showed.** After `set_window`, one write in the wrong unit deleted every edge.

**Cause.** Format 10 had no default limit without a window, and a change of rules only adjusted an existing one.

**Fix.** From format 13 on, a change of rules gives such a graph half its shortest window. The span of its import was not recorded, so from format level 3 on, one without a window has its latest time as the limit, and at least 1,000. That is no less than such a span, and still refuses a finer unit. A wrong time within the limit cannot be told from a pause.

**Test.** `catalog/tests/catalog/late_changes.rs` and `clock.rs`.

**Cost.** None.
