# A finer unit shrank an export's window

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `--time-unit ms` made 14 minutes of a window of ten days.

**Cause.** The printed command and `graph.toml` had lengths of time as bare numbers.

**Fix.** The command has durations, and the import converts the numbers of an export's `graph.toml`, so earlier exports are right too. It refuses the bare window of an earlier release's command.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_a_finer_unit_keeps_an_exports_lengths_of_time`.

**Cost.** None.
