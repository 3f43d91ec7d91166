# A restore from disks undid an erasure in the graph, and not in its strings

**Status:** fixed, but a write just after the restore can be erased too. A tester has seen that, and it has no test

**Found by.** Reading, and then a test on real servers.

**How it showed.** The graph's last parts were lost, and those of its table of strings were not. After `shoal restore` the erased node was in batches again, but had no string: `graph.names` of such a batch raised `UnknownNode`.

**Cause.** A graph gives up at least the entries that its table does, since a string is stored before its node. An erasure goes the other way round.

**Fix.** The restore finds the erasures that it has undone and that are older than the last one which the table keeps. It gives them to the new catalog as unfinished ones, and a server takes them over after about five seconds. Taking the table back too was the other choice, but a purge may have left it no earlier checkpoint. It leaves out an erasure in a type that was given up too: a tester showed that such a one never ended, and held up the others. An erasure that is undone in both is a lost write like any other.

**Test.** `regressions/test_strings.py`: `test_a_restore_from_disks_does_not_undo_half_an_erasure`, and the test after it.

**Cost.** A new notice in the catalog's log, at format level 3. Until the takeover the nodes are still shown, and what is written to them is erased with them.
