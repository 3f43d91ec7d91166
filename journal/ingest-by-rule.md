# Ending the ingest's bugs by rule

**The problem.** Exports, copies and ingests had 74 of one round's new bugs, and `cli/src/ingest` had grown from 2,446 lines to 5,418. Many came from fixes to earlier ones.
Each was a guess at something that the input did not say: which rows had created their nodes, where an edge without `known_at` belonged, and which writes would give what an import gives.

**The decision.** Three rules take the place of those guesses, and a fourth keeps times from being overlooked.

| rule | deleted | what users lose |
| --- | --- | --- |
| Only an import makes a graph of an export. | `typed/`, `replay.rs`, `activity.rs`, the runs of several tables in one write, and the proof after an ingest | `import --empty` with `ingest`. The import gives the same graph, and always the proof. |
| With feeds, every record has a time. Without, an undated row holds from the last edge. | `brought.rs`, and its second sorted file | Undated rows beside feeds. |
| A file gives `known_at` for every record or for none. | The placing of a record by its neighbors | Files with some empty values. |
| No time is left out in silence. | | Tables with unused timestamps need `time=` or `timeless=`. |

The detection of old files (`repeats`, `returns`, `lookup`) is as it was. It should get no further guess.

**`import --empty` with `--bookmarks` is refused.** It was the first half of the old way. Had it gone on working without the bookmarks, each feed would have written its records again.

**An added edge waits, with or without feeds.** Holding the clock only for declared feeds was the smaller change. But any writer with a bookmark goes on from the export, and was late in the same way.

## Rows that become known late, in an import

A row with `known_at` holds from then on, and is compared with others by its own time. So one that arrives after a later row must be left out, and a nightly job gives many rows the same `known_at`.

| option | why, or why not |
| --- | --- |
| Store each row at its `known_at`. | An old row would replace a newer one, which is the bug that `row_time` exists to prevent. |
| Leave them out where a partition's versions are sorted, and refuse ties. | Ties are ordinary. `import_features` would need the rule a second time, and nothing would count the rows. |
| Widen the key by which rows are checked for repeats. | It is 128 bits, all in use, and every import would pay for a wider one. |
| **Find them when the table is opened, and never hand them over.** | Every reader of tables gets it. It holds 16 million rows at a time, so a table of a billion is read 60 times more. |

None of these was measured. If such large tables turn up, sort the keys on disk.

## Wrong guesses

- That the columns of times could live in `ColumnSet`, which already travels with every group. It is compared for equality in many places, and its digest decides whether a writer's rows still fit.
- That any `more` table which lacks a node gives [the zeros of an earlier release's copy](bugs/second_renewal_stores_a_row_that_the_first_copy_supersedes.md). Those have a `row_time`, and are copied exactly. The test writes the null itself.
