# The first rows of many groups got every server killed for memory

**Status:** fixed

**Found by.** A tester.

**How it showed.** A write of 0.5 MB to 300 groups in 32 partitions was acknowledged by servers of 400 MiB. The kernel killed them, and again at each start.

**Cause.** A group takes about 16 KiB in each replica, and 40 KiB more with its first row, for the first page of each of its tables. No price counted either.

**Fix.** A write is charged those for each group that has no row yet, and the budget counts them among the memory that must fit.

**Test.** `many_groups::the_first_row_of_each_group_is_charged_its_pages_and_its_files`.

**Cost.** Such a write is refused by small servers. Adding a group is still never refused for its 16 KiB, and the first pages of a relation's tails are not priced.
