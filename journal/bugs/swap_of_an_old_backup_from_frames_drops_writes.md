# The swap of an older backup that came as data frames lost writes

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A graph was renewed, the old one was dropped, and the new one took a write. The renewal's export was then imported again as data frames. The swap and
the drop succeeded, and the write was gone.

**Cause.** A graph of unknown origin was presumed to be a copy only of graphs that still exist, and of each up to that graph's own oldest export. An ancestor's export has
less than that.

**Fix.** It is now presumed to be a copy of any export, and to have no more of a graph than the export of any of its relatives has (`Renewals::note_import`).

**Test.** `test_renewals.py::test_bare_frames_from_before_an_earlier_renewal_are_guarded`, with the old graph dropped and with the new one exported.

**Cost.** A second renewal from data frames without `bookmarks=` needs `--force` if the graph in service has taken a write without a bookmark.

**Review.** A tester who had not seen the fix reran the case, which is now refused, and searched a model of the guards with 200,000 random series of exports, imports,
swaps and drops. No drop lost a write. A few series with data frames swapped to a graph that lacks a write which another graph still holds, and these were not run on a
cluster.
