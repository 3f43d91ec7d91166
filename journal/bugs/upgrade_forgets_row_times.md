# After an upgrade, a late row replaced a newer one

**Status:** fixed

**Found by.** A tester, whose model disagreed with an upgraded cluster that took late rows.

**How it showed.** The old release wrote a row with the time 20, and was stopped at once. After the upgrade, a row with the time 10 replaced it, and `ack.superseded` was 0.

**Cause.** A row in a converted checkpoint counts as given the time that it is stored with. A row in a converted part counted as given none. So the rule depended on whether a
replica had saved the row before the stop, and replicas that differed in that could have kept different rows.

**Fix.** A converted part marks its rows, and they count as those of a checkpoint do. Giving them their own times would not do: the old release let a late row replace a newer
one, and a replica that applies it only now must do the same. Since then, [neither kind of row has a time](conversion_makes_a_feeds_next_rows_superseded.md).

**Test.** `python/tests/test_old_folders.py::test_rows_that_a_release_wrote_supersede_none_whether_or_not_it_had_saved_them`.

**Cost.** None.
