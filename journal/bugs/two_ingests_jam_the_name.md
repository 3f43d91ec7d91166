# Two copies of an ingest jammed its name for good

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A second copy found a new file, saved its own order of the files, and lost the race for the records. Every later run was refused.

**Cause.** The order and the progress were saved apart.

**Fix.** The order's pages never change, and the progress names the last of them. A run switches to its order in the same write as its first records. A copy
that loses says so, and can be run again.

**Test.** `python/tests/regressions/test_ingests.py::test_a_copy_that_loses_the_race_with_other_files_does_not_jam_the_name`, which fails at 3343da7.

**Cost.** The bookmarks have a new form. The old one is read, but an earlier release cannot go on with a name that this one has used for files.

**Review.** An independent review ran three copies at once on folders that grew to 600 files, and killed copies at random, with and without times, and under
names that 3343da7 had begun. Each of five million edges was in the graph once, and no name jammed. It found that an order for which the catalog had no room
left its first pages behind, and so kept the catalog full for good. They are now deleted (`test_an_order_for_which_there_is_no_room_takes_none`). It also found that [a killed run left pages](killed_ingests_leave_bookmarks.md).
