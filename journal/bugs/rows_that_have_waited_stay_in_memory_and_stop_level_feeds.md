# Rows that have waited for the clock stay in memory for the retention time

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** Two feeds took turns with writes of 4 MB, and a server of 400 MiB soon refused them. In format 12 it takes them all.

**Cause.** Earlier epochs read such a row from the waitlist, which cannot go to disk. So memory grows by the rate of rows times the retention time. The same held for edges, their dates and new nodes.

**Fix.** From format 14 on, each checkpoint moves whatever the clock has reached to `waited` files. A view of an earlier epoch loads what waited then, which the limits on what is ahead keep small, and a few such epochs are cached.
All other code reads as before. One epoch may hold rows for very different times, so it is cut when half of what is left has been reached.

| option | why, or why not |
| --- | --- |
| Let earlier epochs read the stored version. | It frees only the bytes of rows, and not their 192 of overhead, nor edges. The store would also have to keep versions that it now hides, seals or never gets. |
| Spill to a scratch file, with no new format. | The `waiting` file would still hold a retention time of rows. Compaction rewrites it, and lets the log grow in proportion, which a restart must fit in memory. |
| **Files of their own, loaded for one epoch at a time.** | They are written once and deleted whole, and are mended like any other file. |

The first two were rejected on paper.

**Test.** `regressions/test_waited.py`. `graph/tests/graph/waited.rs` compares every epoch with that of a replica which moves nothing, and agreed on 150 seeds.

**Cost.** A graph with feeds writes one more file in each checkpoint. The first read of an epoch from before the last checkpoint reads a few megabytes more. Neither was measured. A cluster has the bug until `shoal upgrade`.
