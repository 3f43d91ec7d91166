# A partition stays down if each replica has lost much of a file that only it had

**Status:** open (fixed for rows in every graph, and for lists but for the cases below)

**How it showed.** Three replicas saved the same writes in different steps. Once the stored parts were gone, one file of more than 32 KiB was overwritten with zeros on each. Every row and
edge was intact on some server, but the partition stayed down. Its files were kept, and no wrong answer was given.

**Cause.** No peer has the file, and its [parity](bug-three_damaged_checkpoints_that_differ.md) mends only 31 KiB in each 2 MiB. Nothing said what a file of rows had held, so no union of the
replicas' files could be proved complete. A first fix spliced one replica's lists with another's rows, and so needed two whole halves with exactly the same writes.

**Fix.** As a last resort a server now *salvages* its own checkpoint, which replaces the splice (`graph/src/replica/salvage/`, `rows/salvage.rs` and `server/src/replicas/salvage.rs`). The result holds exactly
the writes that the checkpoint held, and every epoch of it that is still retained or pinned. The peers then copy it, or salvage their own.

- **Rows.** Beside each file of versions lies a *table of contents*, with each version's key and the digest of its row, sealed with the file's checksum. Every version of a lost file that a readable
  epoch needs must be found, by its node's id and its digest, in any replica's files. Those may be damaged, ahead or behind, and may use other slots, so this works with `--drop-idle` too. One sum of the
  current rows in the manifest was rejected: it proves nothing about pins or rows of earlier times, and a manifest of a new format could not be lent during an upgrade.
- **Lists and nodes.** Each stripe, the files of nodes, and each record of the log may come from another replica. A file of the log has every record since the one before it, so the manifests prove that none is missing.
  A damaged file of the log is first put to a vote with the bytes that are as far from the end of the peers' logs, which its checksum confirms.
- **String ids on disk.** The archive's stripes come from one replica, and its later entries from the sound files of any, with the same proof.

These cases are still open. In each, nothing is deleted and the log says why. None has been shown impossible to fix.

- *A graph with `--drop-idle` has reused a slot, and no replica has all its lists.* The edges are still there. But lists name nodes by slot, and a new node's slot depends on when its replica last compacted. Borrowing them
  anyway was tried: after 399 random histories, a salvaged replica did not know a node that existed.
  The salvage therefore borrows lists only from a peer with the same writes, and only while no slot has been reused. The vote helps if both peers happened to choose the same slots, and have those bytes intact.
  Translating the slots has not been tried. It needs both replicas' tables of slots at each epoch, and those are made from the very files that are lost.
- *The same stripe, or the same epoch of the log, is in a damaged file on all three,* in different places and beyond parity. The edges are still there. The vote was built for this, and mends a log if the three checkpoints hold the same
  writes and two are right at each bit. It fails if one copy is wholly gone, since two cannot outvote each other. Stripes of different epochs do not line up byte by byte, so they need a table of contents, which has not been tried.
- *The only sound copy of a stripe was merged at a later epoch than any checkpoint whose rows can be found.* The rows of the epochs between are then lost for good, unless their parts are still stored. If they are, everything is
  there, except that with a window the merge has dropped entries that only earlier epochs hold. The stripe would have to be written again without its last epochs, which has not been tried. The salvage passes it over.
- *Every replica has lost a stripe of the archive* in which a graph with `--drop-idle` keeps its string ids. Lost runs, and lost stripes on two replicas, are now made up for. With different stripes lost on all three the strings are
  still there, but the proof does not extend to them. A manifest does not say which keys a stripe had, so a gap between two sound ones cannot be told from keys that nobody used.
- *No replica has the tables of its lost files of rows,* because they were destroyed too, or because the files are of an earlier release and have not been scrubbed since. A copy now writes its tables at once. The rows may all still be there.
  But a rewrite mixes the epochs of several files, so nothing else says what a lost file held, and a union could silently serve a replaced row.
- *No server has room* for the new files beside its own, and for the peers' lists. Everything is still there, and the salvage goes ahead once there is room. If only files of the log are lost, it now tries the peers' logs alone first.

**Test.** `crates/graph/tests/graph/salvage.rs`. Every history of `random_histories.rs` ends with two salvages, from peers that are behind or ahead, after which every readable epoch is compared with the model.
In `crates/server/tests/simulation/repairs.rs`, `replicas_that_have_all_lost_rows_or_lists_are_salvaged` and the two tests after it. On real servers,
`test_rows_are_salvaged_from_files_that_are_damaged_on_every_server` in `python/tests/regressions/test_storage.py`, where no replica opens without the fix. The splice's tests on servers pass unchanged, under new names.
The script that destroyed a file of rows on each server now says `ok`. `python/tests/known_bugs/1-lost-data/three_destroyed_files_that_differ.py` shows the first open case instead, and with the argument `overlap` the second.

A second reader found the later changes to `random_histories.rs` and `repairs.rs` as strict as before: they add cases, and remove no check.

**Cost.** A table takes about 13 bytes for each written row, which is 2% for rows of 512 bytes and a quarter for rows of 16, and 16 are reserved for it. It is not synced. No manifest or message has changed, and the
last release ignores the tables. A salvage begins only after other repairs have failed for five seconds. It reads the whole replica, and may fetch all the peers' written files.

**Review.** An independent review made the salvage give a wrong answer, and fixed that. The log was proved whole by the sum of its records' weights. But a replica that follows a thinned catalog log passes over epochs that only move
the clock, so in a graph with times those sums differ. A salvage then either failed for ever or, with a window, took a lost write of just that weight for the difference, and served lists without it
(`epochs_that_a_replica_passed_over_neither_hide_a_lost_write_nor_stop_a_salvage`, where a degree was 103 and not 109; not reproduced on servers). The random histories now pass over such epochs too.
It added the vote, the archive's union, the tables of a copy and the attempt with the logs alone, each with a test. A copy therefore reads its files of versions once more. The scrub looked at the free disk only before it began, although the tables
that it writes after an upgrade can be a quarter of those files. It now stops once the disk is short, which has no test.
On real servers, kills in the middle of a salvage of 400,000 nodes changed no row, and nor did upgrading one server, going back and upgrading again. By reading, it found no way to use a stale table or another history's files, or to delete
an only copy, and the changed tests are as strict as before. A table is decoded only once its seal has matched, and is never sent, so it got no fuzzer. The memory of a large salvage was not measured.

An earlier review had found that a sound fix was not impossible, and wrote the splice, which a second one could not make give a wrong or stale answer.
