# One small read took gigabytes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A request of 8 kB, which named one partition 4,096 times and asked for its changes, got a server killed.

**Cause.** Each piece added the list of changes to the reply. Nothing reserved memory for those lists, and a piece without nodes never sent what had gathered.

**Fix.** A request that names a partition twice is malformed. The reply is sent between pieces, and a long list of changes reserves its memory. Long heads of requests, which were not counted either, now have a budget.

**Test.** python/tests/regressions/test_security.py::test_a_small_read_cannot_ask_for_the_same_changes_again_and_again. Before, the request was answered in full.

**Cost.** A list of changes over 192 KiB is worked out twice.

**Review.** An independent review checked that the new refusals spare honest clients: one of 3343da7 read batches of 20,000 seeds from 64 partitions, over TCP and on the same host. It tried no new attack.
