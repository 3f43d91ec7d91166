# A longer window for one relation was ignored

**Status:** fixed

**Found by.** A tester.

**How it showed.** `set_window(graph.window | {PAYS: 1000})` succeeded and changed nothing.

**Cause.** The dict also had the reverse, with the old window, and the last entry won.

**Fix.** A relation and its reverse with different windows are refused. Taking whichever differs from the present one was rejected: the same call, made twice, would then shorten the window again.

**Test.** `regressions/test_mistaken_changes.py`.

**Cost.** None.
