# The checks of format 15

These ran outside CI, on a machine with a load of about 100 unless it says otherwise. So they judge answers, and not speed. [The model of time](time-model.md) has its own entry.

## The independent review's scripts

At 09f56f6f, 250 of 257 scripts of fixed bugs said ok, and none showed its bug. Three write a row without a time beside feeds, which is now refused, and four need builds of formats 10 and 11.
The scripts on memory, disks and hangs were not run.

## The recorder

It records clients while servers fail under load, and checks the record against each promise. `git show e97d48da:recorder.diff` brings the review's recorder up to the new rules of time.

| build | scenarios and seed | outcome |
| --- | --- | --- |
| 6ba431eb | `timed`, 7101 | Passed. |
| 6ba431eb | `typed`, `idle`, `feeds`, `backlog`, 7101 | All four failed on the first rows of `import_features`, whose rule was changing. By that build's rule, 3 answers of `feeds` and 6 of `backlog` still differed. The 3 are [the open bug](bugs/imported_feature_from_just_before_its_node_was_hidden_until_the_next_step.md), and the 6 were not traced. |
| a6355895 | `backlog`, `feeds`, `idle`, `typed`, 7102 | Passed. A first run of `typed` failed, because the recorder's client did not catch a pin that was in doubt. |
| 69acaa45 | `backlog`, 7101 | Passed, with 18,679 answers. One replica's files differed after its disk had been full, and it copied a peer's, as it should. |

## Testers

Two testers who had written none of the code made eleven finds. Nine are fixed. Two are refusals, and the manual now has them: an exported table with `known_at` on only some edges, and `snapshot()` of a swapped-out graph under `max_lag`.
Nobody but their authors has tried those fixes, or backups on S3.

## Edits of tests

Two reviews read every edit of an existing test. These points are not repaired:

- The simulation's general checks accept an absent `superseded` even with all servers up. The combinations, `shoal check` and the audit do not.
- CI no longer upgrades running clusters of formats 8 to 10, and compares the exports of formats 11 and 12 with what 239b0ff6 makes of them.
- Seeds of the simulation's combinations and of the audit's feeds play other writes than before, since feeds must now give every record a time.

## Saves by range

A review found that `graph/tests/graph/tables.rs` and the simulation's `combinations` always saved by range after a seal or a compaction, so neither reopened straight after that work.
Now every seed of both plays as it did before. Then all seeds of the first, and every tenth of the second, play again with saves by range.
