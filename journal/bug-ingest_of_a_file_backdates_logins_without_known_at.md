# An ingest dated edges with an empty `known_at` before all the others of their file

**Status:** fixed

**Found by.** A tester.

**How it showed.** A read as of 10 saw a login that followed one of the time 60 in its file.

**Cause.** An empty `known_at` sorted first.

**Fix.** Such an edge is sorted with the latest `known_at` before it in its file, and is then dated as in any sequence. Other files do not count, since the order must stay the same when one is deleted.

**Test.** `regressions/test_known_at_in_files.py::test_an_edge_without_known_at_follows_those_before_it_in_its_file`.

**Cost.** An edge without a time begins a new write if it follows one that has a time, so files that mix them are slow. That was not measured.
