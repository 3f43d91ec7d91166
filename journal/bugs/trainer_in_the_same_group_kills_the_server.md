# A trainer in the server's container gets the server killed

**Status:** fixed

**Found by.** A tester of the limits.

**How it showed.** A server and a trainer shared a control group of 1,500 MiB. Both fit if the server was kept from holding many rows. Otherwise the kernel killed the server as the trainer started.

**Cause.** The server had filled the group with rows, and looked at the free memory too seldom. The trainer's first batches took what was left sooner than that.

**Fix.** A thread looks more often the less is free, down to every 10 ms, and evicts rows at once if other programs grow into the reserve. And while little is free, a client pauses as it fills a new shared array.

**Test.** `python/tests/regressions/test_shared_memory_limit.py`.

**Cost.** A nearly full server reads its limits up to a hundred times a second, and each new array of a client beside it can take a second longer.
Another program that takes the whole reserve within a few milliseconds can still get the server killed.
