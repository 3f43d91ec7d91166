# A dropped group kept the times of its late rows for ever

**Status:** fixed

**Found by.** A tester.

**How it showed.** A group for 300,000 nodes was replaced again and again. A server of 400 MiB refused the fourteenth, even after a restart.

**Cause.** Those times are kept with the nodes, and nothing removed them with their group.

**Fix.** They leave memory with the first checkpoint that has no epoch of the group, and the files when the nodes are next saved. Only the counts of superseded rows stay.

**Test.** `many_groups::a_dropped_group_does_not_keep_the_times_of_its_late_rows`.

**Cost.** A group from the import, or from before format 13, still keeps them. There are only so many of those.
