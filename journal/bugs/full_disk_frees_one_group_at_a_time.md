# A full disk was freed one group at a time

**Status:** fixed

**Found by.** A tester.

**How it showed.** With 100 groups in 48 partitions, five small writes filled a disk of 200 MiB, and writes were refused for over three minutes.

**Cause.** A full server's compaction still gave an order for each group, and rested four times as long as those took. No price counted the three blocks of a checkpoint's smallest file.

**Fix.** From format 13 such an order serves many groups. The blocks are charged and owed.

**Test.** `many_groups::a_full_compaction_frees_many_groups_with_one_order`.

**Cost.** With many groups, a small disk counts as full a little sooner.
