# A batch as of a time was refused at a third of the limit

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A batch of 12 million edges with times was refused as over the limit of 33 million.

**Cause.** A server counted an edge with a time as three edges, for its memory, and compared that count with the limit of a batch. And the 4,096 nodes of a chunk had to fit in a quarter of its memory together.

**Fix.** The limit counts real edges. A server that lacks the memory says so with a refusal of its own, `NoRoom`. Once a majority has, the client asks for fewer nodes at a time (`Task::in_slices`), which gives the same batch.

**Test.** python/tests/regressions/test_readers.py::test_a_small_server_gives_a_large_batch_in_slices, which raised that error.

**Cost.** The new refusal goes only to clients of format version 10. The sampled neighbors of a single node must still fit in a quarter of some replica's memory, and in 4 GiB. The error says so if they do not.

**Review.** An independent review compared one large server with three of 200 MiB, which had to answer in slices. Batches of a million edges with times, attributes and ids had the same bytes: uniform, latest, within a window, and disjoint.
