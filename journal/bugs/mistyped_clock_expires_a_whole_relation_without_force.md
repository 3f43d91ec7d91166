# A mistyped clock expired a whole relation without `--force`

**Status:** fixed

**Found by.** A tester.

**How it showed.** One timed relation had no window, and `shoal clock --move-to` took milliseconds for seconds.

**Cause.** It looked at the graph's own window, and there is none if any timed relation has none.

**Fix.** It looks at each relation, in the newest schema.

**Test.** `regressions/test_mistaken_changes.py`.

**Cost.** None.
