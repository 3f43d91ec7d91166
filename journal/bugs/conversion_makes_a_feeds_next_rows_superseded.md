# After an upgrade from format 10, a feed's next late rows are superseded

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With the clock at 100, a feed wrote a row for the time 50. After the upgrade, its row for 60 was left out, and counted in `ack.superseded`.

**Cause.** Format 10 stored a late row with the clock's time, and kept no other. The conversion takes that for its `row_time`.

**Fix.** A row that such a release wrote now counts as given no `row_time`, so it supersedes nothing. Imported rows keep theirs. The conversion marks the nodes whose files have a written row, and marks its parts,
so a replica that had saved a row and one that applies it only now agree. That was [a bug before](upgrade_forgets_row_times.md). Parts that an earlier release converted are applied as they were.

| option | why, or why not |
| --- | --- |
| Take the stored time for the `row_time`. | It drops rows that both the old release and a new cluster would store. |
| Do so only if the row moved the clock, and so was not late. | *Reasoned about.* That takes the clock of the row's epoch, which a replica forgets with the epoch, and not when its peers do. |
| **Give it no time.** | The next row replaces it, whatever its time. Those releases did just that, so a program that worked with them loses nothing. |

We first held that no conversion can be right: a row for 50 and a row for 100 leave the same checkpoint, and a row for 60 must replace only the first. But the old formats never promised to protect the second.

**Test.** `test_old_folders.py::test_rows_that_a_release_wrote_supersede_none_whether_or_not_it_had_saved_them`,
and `test_old_programs.py::test_a_row_that_a_release_imported_supersedes_and_one_that_it_wrote_does_not`.

**Cost.** After the upgrade, a backfill can replace each such row once, as it could before. All servers must be converted by the same release.
