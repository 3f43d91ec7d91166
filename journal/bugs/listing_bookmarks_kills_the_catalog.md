# Listing bookmarks killed every member of the catalog

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 2,000 calls of `ListBookmarks` took all members past their memory limit, and again at each start.

**Cause.** Every member copied all bookmarks for each such call in a log entry.

**Fix.** An entry answers four listings and refuses the rest, which also makes old logs safe to replay. Answers are no part of the state, so releases still agree. A server sends a refused listing again, and has only two under way for each right.

**Test.** crates/catalog/tests/catalog/graphs.rs::an_entry_answers_only_a_few_listings_of_bookmarks, and python/tests/regressions/test_security.py::test_a_burst_of_listings_of_bookmarks_takes_little_memory. Before, all 2,000 were answered, and memory grew by hundreds of megabytes.

**Cost.** A server answers about 80 listings a second for each right.

**Review.** An independent review sent listings from 30 connections that gave each up after 5 ms, to a graph without bookmarks. A writer had no failed call, and the other members' memory did not grow. It did not try the replay of an old log.
