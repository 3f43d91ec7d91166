# A swap lost writes if the export was of an ancestor or a copy of the graph in service

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** After one renewal, the next imported an export from before it. In another run it imported the export of a trial copy. The swap and the drop succeeded
without `--force`, and an acknowledged write was gone.

**Cause.** An import that named its origin was compared with that graph alone, and with none if that had been dropped.

**Fix.** `catalog/src/renewals.rs`. A copy inherits its original's ancestors, and they are remembered after a drop. It is then checked against every graph that shares
one: it lacks that graph's own plain writes, and those of the ancestor that only that graph has. Two exports of another cluster's graph are not ordered, since that
graph's writes are not known here.

**Test.** `python/tests/regressions/test_renewals.py::test_a_renewal_from_the_export_of_a_relative_is_guarded`, for four relations, with and without a missed write.

**Cost.** The catalog keeps some tens of bytes for each past renewal. Such a swap needs `--force`.

**Review.** A tester who had not seen the fix found two more relations in which the swap is accepted and a write is lost. One is a copy that was imported before the graph
in service, and the other is the export of a copy that has been dropped since.
Both are [fixed](swap_of_an_earlier_copy_drops_writes.md).
