# An ingest left out good records before a bad one

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** At a null or at a string id that was too long, the thousands of records that were read with it were not written.

**Cause.** Records were converted a run at a time, and an error spoiled the run.

**Fix.** After an error, an ingest reads the chunk again in shorter and shorter runs, down to the one row. A line of JSON is checked as it is parsed, and the
error names it.

**Test.** `python/tests/regressions/test_ingests.py::test_every_record_before_a_bad_one_is_written`, which fails at 3343da7.

**Cost.** A chunk with a bad row is read up to five times.

**Review.** An independent review tried ten kinds of bad line in a CSV file, after 7 and after 70,000 rows. At a null, a negative id or an unknown node, all
earlier rows were written. A fault that is found as the file is opened [was a bug of its own](malformed_csv_line_stops_an_ingest_early.md).
