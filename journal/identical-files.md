# Replicas hold identical files

This entry was written from the code and its tests after they were built, so it lacks the wrong turns on the way.

## The problem

Each replica chose for itself when to save and compact, so three replicas had the same writes in different files. When all three were damaged, no peer had the
file that was needed, and each kind of file needed its own proof that a mixture was complete. That *salvage* had 2,275 lines, gave one wrong answer in a review, and
still left [five cases open](bugs/three_destroyed_files_that_differ.md). Types, groups and sealed history would each have added more.

## Options

| option | result |
| --- | --- |
| Extend salvage | Each extension had left a sibling. Deleted in 5198b261. |
| One replica compacts, and the others fetch its files | Reasoned about. Every compaction would cross the network twice. It is the fallback for a replica that has diverged. |
| **The log orders every save** | Chosen, in 14db8d79. |

## The design

Any replica proposes a save, and the catalog gives it a place after an epoch (`catalog/src/saves.rs`). A file is then a function of the log. Beside each file lie four bytes of
checksum for every 4 KiB. Each covers the page's number and the whole file's checksum, so a page that matches is right wherever it was found. Repair is one rule: take each
bad page from whoever has it right, then try a vote and the parity, or else copy a checkpoint. The change that deleted salvage removed 4,191 lines and added 902, tests included.

Two objections had been raised on paper.

- *All three would compact at once, and a hedge would find no idle replica.* They get the order together, but take turns at large work.
- *A server that is short of memory could not save early.* It proposes, and all three save early. That was not enough for a replica with no room to reach its next order, which
  now saves alone (eb798fad). Replicas compare digests after each save, and one that differs copies the majority's files.

## Tests

- `graph/tests/graph/identical.rs` gives replicas the same epochs and orders under different circumstances, and compares their bytes.
- `server/tests/simulation/saves.rs` does so for whole servers, and `sweep.rs` fails each file operation of a start, a checkpoint and a repair in turn.
- `test_random_damage_to_all_replicas_is_mended_if_each_page_is_intact_on_one`, on real servers, deletes all parity and inverts every page on two random replicas of three.

## Limits

While a replica has diverged, its peers cannot mend the pages of the files that differ. A page that is lost on all three, beyond what parity mends, is lost.
