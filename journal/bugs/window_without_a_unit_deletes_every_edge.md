# A window without a unit deleted every edge

**Status:** fixed

**Found by.** A tester.

**How it showed.** On a graph with timestamps, `shoal add-type --window 30` and `shoal window --set 60 --force` took the number for microseconds. Acknowledged edges were gone with the next write. An import did the same.

**Cause.** Only Python's `set_window` and `add_edge_type` refused a plain number there.

**Fix.** Every command refuses one for a window or a row step. The import of an export still takes it, because earlier releases printed their windows so.

**Test.** `regressions/test_lengths_without_units.py`.

**Cost.** A script that counts the graph's unit must add that unit.
