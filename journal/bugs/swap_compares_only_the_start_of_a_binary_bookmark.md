# A swap compared only the start of a binary bookmark

**Status:** fixed

**Found by.** A tester.

**How it showed.** A consumer kept a count and three Kafka offsets in its bookmark, as one byte and three `int64`. A copy that lacked the third partition's records passed a swap and a drop, and 10 of 14 edges were gone.

**Cause.** The catalog guessed from a value's shape that `shoal ingest` had written it, and then compared only the first two numbers. The others say where an ingest keeps its list of files, which may differ between copies.

**Fix.** Values must be equal, unless one of the graphs has a list of files under that name, or an ingest has noted that it passed the same records. Only an ingest writes either.

**Test.** `regressions/test_unfaithful_copies.py::test_a_binary_bookmark_is_compared_to_its_end`.

**Cost.** The catalog decides so from format level 3 on.
