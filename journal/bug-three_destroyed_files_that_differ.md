# A partition stays down if each replica has lost much of a file that only it had

**Status:** open (fixed but for the cases below)

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Three replicas saved the same writes in different steps. Once the stored parts were gone, one file of more than 32 KiB was overwritten with zeros on each. Every row and
edge was intact on some server, but the partition stayed down. Its files were kept, and no wrong answer was given.

**Cause.** No peer has the file, and its [parity](bug-three_damaged_checkpoints_that_differ.md) mends only 31 KiB in each 2 MiB. Nothing said what a file of rows had held, so no union of the
replicas' files could be proved complete. A first fix joined one replica's lists with another's rows, and so needed two whole halves with exactly the same writes.

**Fix.** As a last resort a server now *salvages* its own checkpoint, which replaces that fix (`graph/src/replica/salvage/`, `rows/salvage.rs` and `server/src/replicas/salvage.rs`). The result holds exactly
the writes that the checkpoint held, and every epoch of it that is still retained or pinned. The peers then copy it, or salvage their own.

- **Rows.** Beside each file of versions lies a *table of contents*, with each version's key and the digest of its row, sealed with the file's checksum. Every version of a lost file that a readable
  epoch needs must be found, by its node's id and its digest, in any replica's files. Those may be damaged, ahead or behind, and may use other slots, so this works with `--drop-idle` too. One sum of the
  current rows in the manifest was rejected: it proves nothing about pins or rows of earlier times, and a manifest of a new format could not be lent during an upgrade.
- **Lists and nodes.** Each stripe, the files of nodes, and each record of the log may come from another replica. A file of the log has every record since the one before it, so the manifests prove that none is missing.
  A damaged file of the log is first put to a vote with the bytes that are as far from the end of the peers' logs, which its checksum confirms.
- **Other slots.** With `--drop-idle`, a new node's slot depends on when its replica last compacted, and borrowing lists regardless once lost a node in the random histories. A peer's slots are now translated to handles by its
  table of nodes, and those to the replica's own slots. Which slot it gave to a node of a lost record is read from that node's rows (`salvage/slots.rs`).
- **Single lists.** A stripe that no replica has in a usable form is written again, each list from any peer's stripe and log (`salvage/stripes.rs`). That stripe may use other slots, or be of a later epoch, whose last entries are left out.
- **Two damaged copies.** The differences between two copies are grouped into at most eight places, and the file's checksum tells which of the 256 mixtures is right (`disk/splice.rs`). For a stripe of another epoch, the second copy
  is the peer's damaged stripe, written again as of the epoch of the replica's own (`salvage/guess.rs`).
- **String ids on disk.** The archive's later entries come from the sound files of any replica, with the same proof as the log. Its stripes may be lost on every replica. A gap between sound stripes is known to be empty once each lost stripe has
  been placed in another gap, by a key that some other file has there.

These cases are still open. In each, nothing is deleted and the log says why. Only the first has been shown impossible to fix.

- *The only sound copy of a list is in a stripe for which the checkpoint's epoch had expired,* in a graph with a window, and the merge has dropped entries of that epoch. Those are in no sound file. If it has dropped none, the length of each list
  could perhaps be worked out from that peer's log, which has not been tried.
- *A slot has been reused, and a table of slots cannot be had.* The translation needs the replica's own files of nodes, and a row of each node that a lost record created. It needs the peer's files of nodes, and its log up to the record in question.
  A peer that is behind lends records, but no single lists, and one that has compacted the lost records away cannot lend its nodes in their place. With one file lost on each replica, this leaves a partition down if two have lost files of nodes and the third lists. Making a table of nodes from a peer's and from the rows has not been tried.
- *The same list is in a damaged file on all three, and no two copies can be spliced.* That is so if they differ in more than eight places, or if a peer's `starts` or `past-` file is damaged too. It is so for the log if the checkpoints hold different writes or slots,
  since logs are lined up by their ends, and for a log or a shared file of more than 64 MiB. With a window, a stripe lines up only if the clock of its oldest epoch is still known and the peer has kept the same entries. Lining up by contents has not been tried.
- *The replicas have lost stripes of the archive whose ranges of keys touch.* A manifest does not say which keys a stripe had, so the keys between the two cannot be told from keys that nobody used. It would take a change of format.
- *No replica has the tables of its lost files of rows,* because they were destroyed too, or because the files are of an earlier release and have not been scrubbed since. A copy now writes its tables at once. The rows may all still be there.
  But a rewrite mixes the epochs of several files, so nothing else says what a lost file held, and a union could silently serve a replaced row. No further attempt has been made.
- *No server has room* for the new files beside its own, and for the peers' lists. Everything is still there, and the salvage goes ahead once there is room. If only files of the log are lost, it now tries the peers' logs alone first.

**Test.** `crates/graph/tests/graph/salvage.rs`. Every history of `random_histories.rs` ends with three salvages, from peers that are behind or ahead, after which every readable epoch is compared with the model.
In `crates/server/tests/simulation/repairs.rs`, `replicas_that_have_all_lost_rows_or_lists_are_salvaged` and the two tests after it. On real servers,
`test_rows_are_salvaged_from_files_that_are_damaged_on_every_server` in `python/tests/regressions/test_storage.py`, where no replica opens without the fix. The first fix's tests on servers pass unchanged, under new names.
The scripts that destroyed a file of rows on each server, logs after a slot was reused, and different parts of two logs now say `ok`. The last two became tests in `test_storage.py`, beside one for stripes of different epochs.
`python/tests/known_bugs/1-lost-data/three_destroyed_files_that_differ.py` shows the case of the lost tables instead.

The translation was run on about 20,000 random histories that were weighted towards reused slots. In them 38,000 salvages succeeded and matched the model, with 60,000 records and 367,000 lists that changed slots and 19,000 lists from later stripes.
An earlier version served a wrong row within a few thousand. It took a row that a dropped node had got in the very epoch in which its id was used again for a row of the new node. The salvage now refuses that
(`a_new_node_is_not_given_the_slot_of_an_earlier_one_with_its_id`). Garbage in a peer's stripes neither stopped nor misled 4,000 attempts to splice them.

A second reader found the later changes to `random_histories.rs` and `repairs.rs` as strict as before: they add cases, and remove no check.

**Cost.** A table takes about 13 bytes for each written row, which is 2% for rows of 512 bytes and a quarter for rows of 16, and 16 are reserved for it. It is not synced. No manifest or message has changed, and the
last release ignores the tables. A salvage begins only after other repairs have failed for five seconds. It reads the whole replica, and may fetch all the peers' written files. With `--drop-idle`, a salvage of lists now reserves three times the memory of the replica's lists and nodes, since it may load both peers'.
A splice reads up to 256 mixtures of a file in memory.

**Review.** A tester who had not seen the fix damaged random files on three real servers in 184 rounds, with pins, windows, `--drop-idle`, string ids, merged repeats, a replica that was behind, and kills during the repair.
Every answer matched that of an unharmed server from before the new kinds of salvage, both in the 114 rounds that mended themselves (24 by a salvage) and in 66 that stayed down until the damage was undone. Four runs with string ids stayed down even then,
after the tester's script had deleted parts that the table of ids had not saved; with those put back, the same seeds recovered. The archive's gaps were only read, since no run had a `strings` file to lose.

That tester found `random_histories.rs` as strict as before: it gains a salvage and loses no check. The script in `known_bugs` was rightly replaced, since both cases of the old one now say `ok`, and the new one says `BUG`, and `ok` as a control.

An independent review made the salvage give a wrong answer, and fixed that. The log was proved whole by the sum of its records' weights. But a replica that follows a thinned catalog log passes over epochs that only move
the clock, so in a graph with times those sums differ. A salvage then either failed for ever or, with a window, took a lost write of just that weight for the difference, and served lists without it
(`epochs_that_a_replica_passed_over_neither_hide_a_lost_write_nor_stop_a_salvage`, where a degree was 103 and not 109; not reproduced on servers). The random histories now pass over such epochs too.
It added the vote, the archive's union, the tables of a copy and the attempt with the logs alone, each with a test. A copy therefore reads its files of versions once more. The scrub looked at the free disk only before it began, although the tables
that it writes after an upgrade can be a quarter of those files. It now stops once the disk is short, which has no test.
On real servers, kills in the middle of a salvage of 400,000 nodes changed no row, and nor did upgrading one server, going back and upgrading again. By reading, it found no way to use a stale table or another history's files, or to delete
an only copy, and the changed tests are as strict as before. A table is decoded only once its seal has matched, and is never sent, so it got no fuzzer. The memory of a large salvage was not measured.

An earlier review had found that a sound fix was not impossible, and wrote the first fix, which a second one could not make give a wrong or stale answer.
