# One group's long past kept some newest rows of the others on disk

**Status:** fixed

**Found by.** A tester.

**How it showed.** Nearly every batch of merchants read the disk, while 190 MiB held old rows of accounts.

**Cause.** A group without a past got exactly its size. It then counted as crowded, and evicted a thirty-second of its rows.

**Fix.** It gets an eighth more before any past gets memory, as a group with a past does.

**Test.** `many_groups::a_past_that_does_not_fit_evicts_no_row_of_a_group_without_one`.

**Cost.** The past has that much less memory.
