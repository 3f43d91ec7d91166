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
- **Lists and nodes.** Each stripe, the files of nodes, and each record of the log may come from another replica. The manifest already had the sum of the records' weights, which proves that none is missing.

These cases are still open. In each, nothing is deleted and the log says why.

- *A graph with `--drop-idle` has reused a slot, and no replica has all its lists.* Lists name nodes by slot, and a new node's slot depends on when its replica last compacted. Borrowing them
  anyway was tried: after 399 random histories, a salvaged replica did not know a node that existed.
  The salvage therefore borrows lists only from a peer with the same writes, and only while no slot has been reused. Translating needs both replicas' tables of slots at each epoch, and those are made from the very files that are lost.
- *The same stripe, or the same epoch of the log, is in a damaged file on all three,* in different places and beyond parity. Only rows have a digest each. A file of lists has one checksum, so a part of it
  cannot be proved sound. This needs tables of contents for lists, which were not built.
- *The only sound copy of a stripe was merged at a later epoch than any checkpoint whose rows can be found.* It would have to be written again without its last epochs. With a window, the merge has
  dropped entries that the earlier epoch may hold. The salvage passes such a stripe over.
- *Every replica has lost a file of the archive* in which a graph with `--drop-idle` keeps its string ids. The salvage takes an archive only whole. Nothing says how many ids one holds, so a union cannot be proved complete.
- *No replica has the tables of its lost files of rows,* because they were destroyed too, or because the files were copied or are of an earlier release and have not been scrubbed since.
- *No server has room* for the peers' lists and the new files beside its own.

**Test.** `crates/graph/tests/graph/salvage.rs`. Every history of `random_histories.rs` ends with two salvages, from peers that are behind or ahead, after which every readable epoch is compared with the model.
In `crates/server/tests/simulation/repairs.rs`, `replicas_that_have_all_lost_rows_or_lists_are_salvaged` and the two tests after it. On real servers,
`test_rows_are_salvaged_from_files_that_are_damaged_on_every_server` in `python/tests/regressions/test_storage.py`, where no replica opens without the fix. The splice's tests on servers pass unchanged, under new names.
The script that destroyed a file of rows on each server now says `ok`. `python/tests/known_bugs/1-lost-data/three_destroyed_files_that_differ.py` shows the first open case instead, and with the argument `overlap` the second.

**Cost.** A table takes about 13 bytes for each written row, which is 2% for rows of 512 bytes and a quarter for rows of 16, and 16 are reserved for it. It is not synced. No manifest or message has changed, and the
last release ignores the tables. A salvage begins only after other repairs have failed for five seconds. It reads the whole replica, and may fetch all the peers' written files.

**Review.** The salvage is not yet reviewed. An independent review had found that a sound fix was not impossible, and wrote the splice, which a second one could not make give a wrong or stale answer.
