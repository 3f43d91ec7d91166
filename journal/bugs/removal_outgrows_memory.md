# One removal takes a server past its memory

**Status:** fixed

**Found by.** A tester.

**How it showed.** A server with `ulimit -m` of 400 MiB held 2 million timed edges between 4,000 pairs of nodes. One write removed those pairs without `e_id`, and was acknowledged. The server went from 122 to 745 MiB.
With 3 million edges it refused all later writes, also after a restart. A container's limit would probably kill every replica, at each start. With `e_id` the same write stays within the limit.

**Cause.** A write is admitted by its own size. Nobody knows before the commit how many edges a removal matches, and each match takes about 300 bytes while it is applied.

**Fix.** The price of a part now counts the entries that its removals will take, both before a replica stores it and before it applies it. So the write is refused, or waits for room.
A hole for a run of entries would not help, since edges between one pair are not next to each other. Pricing by the lists' lengths needs no reading, but would refuse one removal from a hub.
The entries that a removal ahead of the clock has marked are owed their holes' memory too.

**Review.** A tester sent 200 such removals at once. Writes that share a call were refused for good, for the sum of their needs, so these now go alone.
And some were acknowledged and never applied, which stopped all reads until the limit was raised. Parts share their passing memory, as if applied in turn, but an epoch's removals are worked out together. So all of a match's memory now counts as lasting.

At first a removal with `e_id` counted as one edge, to spare a hub's history a second reading. But nothing makes ids unique, and a million edges under one id took the server past its limit. So every removal is counted now.
Counting only when the worst case would not fit was reasoned about. Many such removals in one epoch would each pass, and not fit together.

**Test.** `test_a_removal_is_admitted_by_the_edges_that_it_takes` and the two tests after it, in `test_budget.py`.

**Cost.** A removal goes through its lists twice in place of once. A replica remembers the count from storing the part, and counts a third time only if much has been written since.
