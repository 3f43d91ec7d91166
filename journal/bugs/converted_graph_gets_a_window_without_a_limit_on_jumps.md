# A graph from format 10 got a window without a limit on jumps

**Status:** fixed for graphs with a window

**Found by.** A tester.

**How it showed.** After `set_window`, one write in the wrong unit deleted every edge.

**Cause.** Format 10 had no default limit without a window, and a change of rules only adjusted an existing one.

**Fix.** From format 13 on, a change of rules gives such a graph half its shortest window. One that never gets a window still has no limit, since the span of its import was not recorded.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** None.
