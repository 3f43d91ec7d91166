# After an upgrade from format 10, a feed's next late rows are superseded

**Status:** open

**Found by.** An independent review.

**How it showed.** With the clock at 100, a feed wrote a row for the time 50. After the upgrade, its row for 60 was left out, and counted in `ack.superseded`.

**Cause.** Format 10 stored a late row with the clock's time, and kept no other. The conversion takes that for its `row_time`.

**Why no conversion can be right.** A row for 50 and a row for 100 leave the same checkpoint. The row for 60 must replace the first, and must not replace the second. If converted rows counted as having no
`row_time`, a backfill after the upgrade would overwrite current features, which was [a bug too](bug-upgrade_forgets_row_times.md). Of the two mistakes, the present one is counted, and ends once the feed's rows have
reached the clock of the upgrade.

**Test.** `python/tests/known_bugs/6-upgrades`, as an expected failure.
