# One small server failed a read that the others could answer

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A batch with all 5 million neighbors of a hub raised `InvalidArgument` whenever the smallest of three servers was asked first.

**Cause.** A server gave the same refusal for its own lack of memory as for a batch over the limits, and the client took that as every replica's answer.

**Fix.** Lack of memory has a refusal of its own, after which the client asks the other replicas. For a single node it gives up only when a majority has refused and the rest have failed. See also [timed_batch_refused_under_the_limits](timed_batch_refused_under_the_limits.md).

**Test.** python/tests/regressions/test_readers.py::test_a_list_that_one_replica_has_no_room_for_comes_from_another, which raised that error.

**Cost.** None.

**Review.** An independent review compared one large server with three of 200 MiB, which had to answer in slices. Batches of a million edges with times, attributes and ids had the same bytes: uniform, latest, within a window, and disjoint.
By reading it found a race: if a hedged call brought the rest of a piece just after a majority had refused, the read failed for lack of memory although it had its answer. It now goes on (the unit test in `client/src/read/task.rs`).
