# A renewal from bare data frames could lose writes at the swap

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A graph was exported and then written. The export was imported as data frames, without `bookmarks=`. The swap exited 0 and the write was
gone, if a second export had been made in between, or if the copy had taken one write.

**Cause.** The catalog can only [presume](swap_of_an_unrelated_import_drops_writes.md) which export such an import has copied. It guessed the latest, and
took any write to the copy as a sign that the operator sends all writes to both.

**Fix.** It no longer guesses in the operator's favor. A graph of unknown origin is checked against the *oldest* export, and no write ends the check. A mark in
the metadata of the Parquet files was not chosen, since NumPy arrays and most data frames would lose it.

**Test.** `python/tests/regressions/test_renewals.py::test_nothing_misleads_the_guard_of_a_renewal_from_bare_frames`. Without the fix the swap succeeds in both
cases. The test of replacing an exported graph with other data asserted the second guess, and now asserts the refusal and that `--force` works.

**Cost.** Replacing a graph with data of unknown origin needs `--force` if the graph has ever been exported and has since taken a write without a bookmark. So
does a sound renewal from bare data frames after an older export, unless it gives `bookmarks=`. Data that was read from the cluster without a pin, and then
parted from its `export.json`, looks like any other data: only refusing every replacement could guard it.

**Review.** An independent review tried a restart of three servers, string ids, dictionaries for frames, an older epoch that was exported last, a second import and a detour
through a third name. Each swap was refused, in both directions. The changed test is stricter than before, since what it allowed was the bug. A forced swap also makes
`shoal drop` need `--force` if writes went on to both graphs, which graphs.md now says. From reading, bare frames are still unguarded if the catalog never heard of their
export: one made before the upgrade, or one that could not pin its epoch.
