# An ingest dated edges with an empty `known_at` before all the others of their file

**Status:** fixed

**Found by.** A tester.

**How it showed.** A read as of 10 saw a login that followed one of the time 60 in its file.

**Cause.** An empty `known_at` sorted first.

**Fix.** Such an edge is sorted with the latest `known_at` before it in its file, and is then dated as in any sequence. At the head of a file it is sorted with the first one after it, and a file that has none comes last. Other files do not count, since the order must stay the same when one is deleted.

**Test.** `regressions/test_known_at_in_files.py::test_an_edge_without_known_at_follows_those_before_it_in_its_file`.

**Cost.** At first such an edge began a new write, and a tester counted 603 writes for 3,000 records, in place of 4. It now gets the latest time of its write. In a graph with feeds it still begins a new one, since only the commit knows the graph's latest time.
