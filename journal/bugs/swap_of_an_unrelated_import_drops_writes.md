# A swap lost writes when the import did not say what it had copied

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A graph was exported and then written. The export was imported as data frames, or had been made by 3343da7. `shoal swap` and `shoal drop` exited 0, and the write was gone.

**Cause.** The [guard of a renewal](swap_drops_keyed_writes_in_silence.md) relied on `export.json` to name the graph and the epoch.

**Fix.** The catalog knows an export by the name of its pin, and presumes each new graph to be a copy of every other graph's export (crates/catalog/src/renewals.rs). An `export.json` that names
only its epoch is presumed to be of any other graph. The presumption ends if the import names its origin. Two graphs of which neither was exported are swapped as before, since nothing suggests that one stands for the other.

**Test.** `python/tests/regressions/test_renewals.py`: `test_a_renewal_from_python_is_guarded` with bare frames, `test_a_renewal_from_the_export_of_an_earlier_release_is_guarded` and
`test_other_data_replaces_an_exported_graph_when_forced`. Without the fix the swap succeeds. `crates/catalog/tests/catalog/graphs.rs::a_graph_of_unknown_origin_is_presumed_to_be_a_copy_of_an_export` covers snapshots.

**Cost.** Format version 10: one more kind of entry, and one more section at the end of the catalog's snapshot. A graph that was exported as a backup and written since needs `--force` to be swapped
with an unrelated one. Bare data frames are not checked if their export was made before `shoal upgrade`.

**Review.** An independent review used the real `shoal export` of 3343da7, as files and as data frames, with restarts before and after the import, and with a copy that was dropped and imported again.
Each swap that would have lost a write was refused. One that lost nothing, and one of graphs that were never exported, went through. It confirmed two gaps for bare data frames, and did not close them: a later export, such as a backup,
is taken for the one that was imported, and a single write to the copy ends the check. The catalog sees the same there as in a sound renewal or replacement, so closing them would refuse those. From reading, an export that
could not pin its epoch, as with a reader's token, is not known either. `bookmarks=` avoids all three. The first two [have since been closed](renewal_from_bare_frames_loses_writes.md).
