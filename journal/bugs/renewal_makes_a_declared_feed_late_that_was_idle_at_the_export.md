# A feed that was idle at the export was made late in the copy

**Status:** fixed

**Found by.** A tester, who was given the new proof of swaps to break.

**How it showed.** The feed that began a moment sooner took the copy's clock to its end. With `--drop-idle`, the other's nodes lost their rows.

**Cause.** The copy took over each feed's state. But a feed that was idle at the export has usually written again by the end of the import.

**Fix.** Every feed's `idle_after` counts from the copy's first write, as the documents say.

**Test.** `regressions/test_proofs.py::test_a_copy_waits_for_a_feed_that_was_idle_at_the_export`.

**Cost.** A feed that has really ended holds the copy's clock for one `idle_after`.
