# The disk of dropped nodes with string ids sometimes did not come back within a minute

**Status:** fixed, in the test. The service was not at fault.

**Found by.** The test suite.

**How it showed.** After 200,000 nodes with string ids had been written and dropped, a server still used over 15 MB of disk a minute later. That happened in one
of four runs of the whole test suite.

**Cause.** The test's limit depended on how fast the machine wrote. In twelve runs that kept their folders, the disk had reached its final size three seconds after the last write, and did not change in the next minute.
The six runs whose writes took 13 to 15 s ended at 10.4 to 13.2 MB. The six whose writes took about 5 s ended at 11.6 to 15.2 MB, and three of them were over the limit.

| what | size | why |
| --- | --- | --- |
| the strings | 6.1 MB in every run | They are [kept for ever](idle_string_ids_are_never_freed.md), and are what the test is about. |
| the tables `slots` and `starts` | 3.2 to 5.2 MB | They take 40 bytes for each of the most nodes that the graph has held at once, [as documented](../../docs/storage.md). That was 80,000 to 130,000. |
| the rows of dropped nodes | up to 3.6 MB | Files are not rewritten to gain less than 4 MiB. |
| the last 10,000 nodes | 0.8 MB | They still exist. |

A dropped node must keep its slot for the retention time and until the next step of compaction. So the faster the writes, the more nodes are held at once. If all 200,000 were, a correct server could use 19 MB.

**Fix.** The test was replaced by two. storage.md now says that dropped nodes count for a while, and when their rows leave the disk.

**Test.** Both are in `python/tests/regressions/test_idle_strings.py`, and neither is marked as expected to fail.

- `test_the_strings_of_dropped_nodes_take_little_disk` has the same writes and the same limit of 15 MB. After every fifth write it waits for compaction, so that no more than about 60,000 nodes are held at once.
  It also demands that the tables stay at that size, and so that slots are used again, which the old test did not.
- `test_a_burst_of_dropped_nodes_leaves_little_but_its_tables_on_disk` has the same writes with no pause. It allows 12 MB for all but the tables, which with the smallest tables of the twelve runs is about the old limit.

Each passed twelve runs, four at a time, at a load of 70 to 100 on 32 cores. Both fail at their limits with 3343da7, which kept the strings as nodes.

**Cost.** None to the service. The suite takes about half a minute more.

**Review.** A tester who had not seen the fix agrees that the old test was wrong: storage.md at 3343da7 already lets the tables keep the size of the most nodes held at once, and the machine's speed decided that number.
The first new test keeps the limit and adds a check. The second is looser than the old only by what the tables take above 3 MB, and bounds those by themselves, so together they are as strict as a correct server allows.
Both passed one run. By reading, the pause cannot end too early, since slots are freed before the file that it waits for is written.
