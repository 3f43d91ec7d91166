# Moving a cluster destroyed a graph that came from a backup

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A graph was restored with `--from`, and the folders were then copied to other disks. Every server set its replicas aside as being of a lost history. `shoal restore --yes` did the same. It spared only a graph that had had a write, and its table of strings only if a new string had been written.

**Cause.** A server records the lineage before it applies an epoch. Without that record it took every epoch after the import's to be lost, and assumed that the import's is 1. A restore uploads files of a later epoch. The note `origin` and the choice of the epoch to go on from assumed the same.

**Fix.** All three ask `Layout::imported_epoch`, which earlier releases stored too, so the graphs that those restored are safe. Recording the lineage when an upload is opened would have missed those graphs. A partition with no other folder gets back one that was set aside, if its manifest has the graph's id and that epoch. It then follows the log as any old replica does, so later erasures are applied before it answers.

**Test.** `regressions/test_restored_graphs.py`: `test_it_survives_a_restore_from_disks` and `test_its_files_come_back_if_an_earlier_release_set_them_aside`.

**Cost.** None.
