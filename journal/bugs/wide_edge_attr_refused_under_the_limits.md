# A batch with wide edge attributes was refused far under the limits

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The reference batch, with 172 attributes on each of 900,000 edges, raised an `InvalidArgument` that quoted limits which it did not reach.

**Cause.** The client ended a hop at 436 MB of replies. That allows for the neighbors alone, and it counted the copies that hedges brought too.

**Fix.** The bound includes the graph's times, attributes and ids, and counts each chunk once (`client/src/read/session.rs`).

**Test.** python/tests/regressions/test_readers.py::test_a_batch_whose_edges_have_many_attributes_is_returned, which raised that error.

**Cost.** None.

**Review.** An independent review compared one large server with three of 200 MiB, which had to answer in slices. Batches of a million edges with times, attributes and ids had the same bytes: uniform, latest, within a window, and disjoint. The edges had 12 attributes. It did not repeat the script.
