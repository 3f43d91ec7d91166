# An ingest wrote a deleted file again once its times had been shifted

**Status:** fixed

**Found by.** A tester.

**How it showed.** An hour's payments came again under their name, an hour later, and every id was in the graph twice.

**Cause.** A file was compared with the one that had its name by ids and times together, or by ends alone if it was late.

**Fix.** It is also compared by ids and ends together. Ids alone would refuse a feed that numbers the rows of each file from 0.

**Test.** `regressions/test_known_at_in_files.py::test_a_deleted_file_whose_times_are_corrected_is_known_by_its_ids`.

**Cost.** A third tally for each of the latest files that have both ids and times.
