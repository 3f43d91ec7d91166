# A restore that went back forgot an export, and the swap of its data frames lost a write

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A restore took a graph back to before its exported epoch. The export was imported as data frames, before or after that. The swap and the drop
succeeded, and a write from after the restore was gone.

**Cause.** The restore took the export's pin out of the log, and that pin is all that the catalog knows of an export.

**Fix.** An export's pin stays in the log, and counts as an export even if it is now refused. A first fix gave the pin the epoch 0 instead.

**Test.** `test_renewals.py::test_a_restore_that_gives_up_an_exported_epoch_remembers_the_export`.

**Cost.** None. If the pin was in a part of the log that no server has any more, the export is unknown, like one that could not pin its epoch, and only `bookmarks=`
guards its data frames. Counting every graph as exported at a restore closed that gap too. It was undone, because the audit then could not replace a restored graph with a
new import unless it forced the swap.

**Review.** A tester who had not seen the fix reran both forms of the case, which are now refused, and restored and then renewed a cluster on the folders of 3343da7.
The fix as reviewed caused a new bug. If a copy of unknown origin had already been swapped in, the pin with the epoch 0 made the restore refuse that swap as it replayed
the log, so the old graph silently came back into service.

The pin now keeps its epoch, so the replay judges a swap as it was judged the first time. The test has that case too.

A third tester reran both cases, which pass, and made twenty restores after random exports, pins, imports, swaps and drops, two to a cluster. Each restore gave up writes, and each
name stayed with its graph. The exports' pins that remained were exactly those that had been held on an epoch that was kept.

A fourth tester reran the first order after the undoing, and the swap was refused. With three servers, where the restore also loses the export's pin, the swap and the drop
succeeded and an acknowledged write was lost, in two of two runs.
