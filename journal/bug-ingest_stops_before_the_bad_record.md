# An ingest left out good records before a bad one

**Status:** fixed

**How it showed.** At a null or at a string id that was too long, the thousands of records that were read with it were not written.

**Cause.** Records were converted a run at a time, and an error spoiled the run.

**Fix.** After an error, an ingest reads the chunk again in shorter and shorter runs, down to the one row. A line of JSON is checked as it is parsed, and the
error names it.

**Test.** `python/tests/regressions/test_ingests.py::test_every_record_before_a_bad_one_is_written`, which fails at 3343da7.

**Cost.** A chunk with a bad row is read up to five times.

**Review.** Not yet reviewed.
