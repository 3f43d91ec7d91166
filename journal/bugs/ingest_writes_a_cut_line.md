# An ingest wrote a line that was cut off

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A file that was still being copied ended in `17,1`, of `17,18`. The ingest wrote that edge, and refused every later run.

**Cause.** A last line without a line end was taken for a whole record.

**Fix.** `Tables::open_any`, which only the ingest uses, refuses such a file before anything is written. An import still accepts it.

**Test.** `python/tests/regressions/test_input_values.py`: `test_an_ingest_refuses_a_file_that_ends_in_mid_line`. Without the fix the first run succeeds.

**Cost.** A finished CSV file needs a last line end to be ingested. Nothing in the file could tell it from one that is cut off.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
