# A partition stays down if each replica has lost much of a file that only it had

**Status:** fixed. The last paragraph says how. The rest is from when it was open.

**Found by.** This was not recorded.

**How it showed.** Three replicas saved the same writes in different steps, and so in different files. Once the stored parts were gone, one file of more than 32 KiB was overwritten with
zeros on each. Every row and edge was intact on some server, but the partition stayed down. Its files were kept, and no wrong answer was given.

**Cause.** No peer has such a file, and its [parity](three_damaged_checkpoints_that_differ.md) mends only 31 KiB in each 2 MiB. Nothing said what the file had held, so no union of the
replicas' files could be proved complete.

**Fix.** As a last resort, a server *salvages* its own checkpoint from the other replicas' files (`graph/src/replica/salvage/`).
The result holds exactly the writes that the checkpoint held, at every epoch that is still retained or pinned. The peers then copy it, or salvage their own.

| what is lost | where it comes from | what proves it complete |
| --- | --- | --- |
| rows | any replica's files, even damaged ones | the file's table of contents, which has a digest of each row |
| rows and their table | the peers' sound files | Each file's name says which epochs it can hold. For each lost epoch, some peer has lost no file that can hold it. |
| rows and their table, at the same epochs everywhere | any replica's intact rows | the keys that are left in the damaged file, which say whose rows it had |
| a stripe of lists, the nodes, or the log | a peer's sound files, record by record for the log | A file of the log has every record since the one before it, so the manifests show any gap. |
| a stripe that no peer has in that form | single lists of the peers' stripes and logs | the same. A later stripe is cut back by the lengths that it remembers, or else by its log. |
| any of those, after `--drop-idle` has reused a slot | a peer's slots, translated through its table of nodes | The replica's own rows tell the slot of each node, and the salvage stops if they leave a doubt. |
| a file that is damaged on every replica | a vote on a log, or a mixture of two copies. A stripe of another epoch is first written again. | the file's checksum. The copies may differ in eight places, or in any number if the damage is zeros. |
| string ids on disk | the sound files of any replica | as for the log. A lost stripe is placed by keys that other files have in its range, or is rebuilt until its checksum matches. |

Two other designs were rejected. One sum of the current rows in the manifest proves nothing about pins or earlier times, and a manifest of a new format could not be lent during an upgrade.
A digest of each file, kept apart from it, cannot be checked once the peers have dropped a replaced row. A first fix joined one replica's lists with another's rows, which needed
exactly the same writes.

**What is still open.** In each case nothing is deleted, and the log says why.

1. *Every replica has lost rows of the same epochs, with their table and some of their keys.* If the rows themselves are gone everywhere, no fix is possible. But the damage may be partial,
   or a name may cover more epochs than its file held, as after files are joined. A file of an earlier release covers all earlier epochs, has no table until it is scrubbed, and may share its name with
   another history's, so its keys are not trusted. None of the three ways above has a proof here.
   Guessing the lost keys and testing the file's checksum has not been tried. The script in `known_bugs` shows this case.
2. *The only sound copy of a list is in a later stripe, for which the checkpoint's epoch had expired.* If that stripe has dropped entries which were then in the window, they are in no sound file, and no fix is
   possible. Otherwise it is cut back by its replica's log. That attempt fails once the log is lost or compacted away, or if the window has moved and the replica has dropped any entry at all. Taking the lengths
   from the damaged stripe's own `starts` file has not been tried.
3. *A slot has been reused, and a table of slots cannot be had.* A replica that has lost its files of nodes takes a peer's, but only if its own rows and log are whole, and that peer has all its writes. The peer's files of nodes must hold nothing
   later, which a restore could lose. The rule that finds a node's slot needs the time of its last write, so it does not work with a peer that is behind. Translating a peer's log or lists needs that peer's nodes, and its log up to the
   record in question. A peer that is behind lends records, but no single lists. Nothing more has been tried.
4. *The same list is in a damaged file on all three, and no two copies can be spliced.* Only the file's checksum tells which copy is right in a place, so the search doubles with each place, and past 64 places
   a wrong mixture would pass. It stops at eight, unless the damage is zeros. Copies also fail to line up if a peer's `starts` or `past-` file is damaged too, if two logs hold different writes or slots, or, with a window,
   if the peer has kept other entries or the clock of the stripe's oldest epoch is forgotten. A log or a shared file of more than 64 MiB is not spliced. Lining up by contents has not been tried.
5. *Every replica has lost more than 16 stripes of string ids, or stripes whose ranges touch and some of whose entries are in no sound file.* The first limits the search. Reading entries from damaged
   files has not been tried.

While no server has room for the new files and the peers', a salvage waits, and nothing is lost. For a lost log, it first tries the peers' logs alone.

**Test.** `crates/graph/tests/graph/salvage.rs` and `archive.rs` test each way. Every history of `random_histories.rs` ends with five or six salvages, from peers that are behind or ahead, after which every
readable epoch is compared with the model. Without the check of the files' epochs, it fails within a few histories. `crates/server/tests/simulation/repairs.rs` has three tests, and
`python/tests/regressions/test_storage.py` six on real servers. The earlier scripts in `known_bugs` now say `ok`.

- The translation of slots ran on about 20,000 histories weighted towards reused slots. 38,000 salvages matched the model, with 60,000 records and 367,000 lists that changed slots, and 19,000 lists from later stripes.
- Earlier versions went wrong there. One borrowed lists regardless of slots, and lost a node. Another took a dropped node's last row for that of a new node with its id.
- Garbage in a peer's stripes neither stopped nor misled 4,000 attempts to splice them.
- The later ways ran on about 4,700 histories, and always matched the model. The peers stood in for a table 5,600 times, and keys 450 times.
  A peer's nodes changed slots 1,500 times, and as many stripes were cut back by a log.
- Servers of the last release copied and opened files with the new names, during an upgrade and after going back.

**Cost.**

- A table takes about 13 bytes for each written row, which is 2% for rows of 512 bytes and a quarter for rows of 16, and 16 are reserved for it. It is not synced. A copy reads its files of versions once more to write its tables.
- No manifest or message has changed. The last release ignores the tables, and takes the epochs in a file's name for part of its serial number.
- A salvage begins only after other repairs have failed for five seconds. It reads the whole replica, and may fetch all the peers' written files. Without a table it stores the peers' files of the lost epochs, and reserves 192 bytes of memory for each of their rows.
- With `--drop-idle`, a salvage of lists reserves three times the memory of the replica's lists and nodes, since it may load both peers'. The memory of a large salvage was not measured.
- A splice reads up to 256 mixtures of a file in memory. A lost stripe of string ids may be written up to 32 times for each gap between the sound ones.

**Review.** A tester who had not seen the later ways damaged files on all three real servers in 150 rounds, with pins, windows, `--drop-idle`, string ids, a replica
that was behind, restores and files of the last release. Every answer was as before the damage, both in the 121 rounds that mended themselves and in 29 that stayed
down until it was undone, and a server of a lost history lent no row. Writes under 57 kills, with servers going back and forth between releases, met no panic, and
the changed tests are as strict as before. No run is known to have cut a stripe back by its log or rebuilt a stripe of string ids, so those two were only read. The
earlier ways have had these reviews.

- One review showed that a fix was possible, and wrote the first. A second could not make it give a wrong or stale answer.
- A tester damaged random files on three real servers in 184 rounds, with pins, windows, `--drop-idle`, string ids, merged repeats, a replica that was behind, and kills during the repair. Every answer matched that of an unharmed
  server, both in the 114 rounds that mended themselves (24 by a salvage) and in 66 that stayed down until the damage was undone. Four runs with string ids recovered only once unsaved parts,
  which the tester had deleted, were put back. No run had a `strings` file to lose, so that code was only read.
- An independent review made the salvage give a wrong answer, and fixed that. The log was proved whole by the sum of its records' weights, but in a graph with times a replica may pass over epochs that only move the clock. A salvage then
  failed for ever, or took a lost write for the difference (a degree was 103 and not 109, though not on real servers). A test and the random histories now cover that.
- That review added the vote, the union of string ids, the tables of a copy and the attempt with the logs alone, each with a test. It also made the scrub stop writing tables once the disk is short, which has no test. On real servers, kills during a
  salvage of 400,000 nodes changed no row, and nor did upgrading one server, going back and upgrading again. By reading, it found no way to use a stale table or another history's files, or to delete an only copy. A table is decoded only once its
  seal has matched, and is never sent, so it got no fuzzer.
- The reviewers found the changed tests as strict as before, and the earlier script in `known_bugs` rightly replaced.
- The random histories were later divided among eight threads. A tester who had not written that change read it, and found it as strict: there are still 160 histories, with
  the same strategies and checks, and each thread draws its own seed. A failure in any thread fails the test, since the threads' scope then panics.

**Closed** since by [identical files](../identical-files.md), which replaced salvage. `test_random_damage_to_all_replicas_is_mended_if_each_page_is_intact_on_one`, in
`python/tests/regressions/test_storage.py`, replaces its script.
