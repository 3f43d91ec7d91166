# Imported features took Unix seconds for 1970

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** On a graph of timestamps, `import_features` was given times in seconds or milliseconds. Every read of the past then saw each node's newest row.

**Cause.** An integer counts in the graph's unit. `--max-late` catches that in a write, but a group's past is exempt from it.

**Fix.** A table whose latest time is in 1970 is refused if the graph's clock is ten years later. A time in any coarser unit falls there.

**Test.** `python/tests/regressions/test_groups.py`: `test_seconds_are_not_taken_for_microseconds`. It fails without the fix.

**Cost.** None.
