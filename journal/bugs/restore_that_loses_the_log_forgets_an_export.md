# A restore that loses the end of the log forgets an export, and the swap of its data frames can lose a write

**Status:** fixed. The last section says how. The rest is from when it was open.

**Found by.** A tester of the latest fixes.

**How it showed.** One of three servers was down during an export, and the other two then lost their disks. After `shoal restore` the graph took a write. The export was
imported as data frames without `bookmarks=`, the swap and the drop succeeded, and that write was gone.

**Cause.** The catalog knows an export only [by its pin](restore_forgets_an_export.md), and no server has that entry any more.

**Fix.** Counting every graph as exported at a restore was built, and ended this. It was undone, because a restored graph could then not be replaced with a new import
unless the swap was forced, and the audit does just that. The catalog sees the same in both cases.

**Test.** `python/tests/known_bugs/1-lost-data/restore_that_loses_the_log_forgets_an_export.py`, which is expected to fail.

**Cost.** None, since nothing was kept.

**Review.** A tester found it by attacking the commit that undid the fix.

## The fix

[A swap needs proof](../swaps.md), so there is nothing to forget. See `test_renewals.py::test_a_restore_that_loses_all_trace_of_an_export_does_not_end_the_guard`.
