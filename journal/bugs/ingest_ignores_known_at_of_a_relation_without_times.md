# An ingest ignored `known_at` in a relation without times

**Status:** fixed

**Found by.** A tester.

**How it showed.** A login that was known at 50 was in a read as of 20. An import of the same file was right.

**Cause.** A write could not give such an edge a `known_at`.

**Fix.** It can, and the ingest passes it on. It counts as any other time that is written.

**Cost.** The ingest does not sort such files, so an edge that is out of order is late.

**Test.** `regressions/test_dating.py`: `test_an_edge_without_a_time_keeps_its_known_at`.
