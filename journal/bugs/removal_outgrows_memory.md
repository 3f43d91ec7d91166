# One removal takes a server past its memory

**Status:** open

**Found by.** A tester.

**How it showed.** A server with `ulimit -m` of 400 MiB held 2 million timed edges between 4,000 pairs of nodes. One write removed those pairs without `e_id`, and was acknowledged. The server went from 122 to 745 MiB.
With 3 million edges it refused all later writes, also after a restart. A container's limit would probably kill every replica, at each start. With `e_id` the same write stays within the limit.

**Cause.** A write is admitted by its own size. Nobody knows before the commit how many edges a removal matches, and each match takes about 300 bytes while it is applied.

**Fix.** None was tried. Either a replica counts the matches before it stores the part, and refuses what does not fit, or a hole stands for a run of entries.

**Test.** None yet.

**Cost.** None.
