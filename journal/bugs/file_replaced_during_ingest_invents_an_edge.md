# A file that was replaced during an ingest gave an edge that was in neither version

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A file that the ingest had not reached was delivered again with one line corrected. The edge from 1000 to 1234 was stored as one to 123, and the
command succeeded.

**Cause.** A local file is opened by its path for every read, at offsets that were found when the command began. Only an object store was asked whether the file was still
the same.

**Fix.** After every read, the open file's length and time of change are compared with those that were found. An import is checked in the same way.

**Test.** `python/tests/regressions/test_input_values.py::test_a_file_that_is_replaced_during_an_ingest_is_refused`.

**Cost.** One `fstat` for each read. A file that is touched or appended to meanwhile also stops the command, which can be run again.

**Review.** A tester who had not seen the fix touched a CSV file of three million edges during six runs of an ingest, and removed a file that another had not reached.
Each run stopped with an error, no line was cut apart, and the last run on the touched file left each edge there once.
