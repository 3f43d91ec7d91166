# A new file changed what a `*` stood for, and stopped an ingest

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With `--features 'risk_*'`, a new file sorted first and had the same columns in another order. The ingest then read the old files in that order too,
and blamed changed records.

**Cause.** The matches took the order of the file that sorts first.

**Fix.** They take the order of the first file that the ingest has read. An ingest under a new name still goes by its own first file, as an import does. It cannot do
better, since a graph keeps no names of columns, and import.md now says so.

**Test.** `test_input_values.py::test_a_new_file_does_not_change_what_a_star_stands_for`.

**Cost.** Such an ingest opens its files twice.

**Review.** A tester who had not seen the fix reran the case, and ran an ingest 22 times over files with random names and orders of features and edge attributes, with
every value right. A file that has no rows and sorts first can still stop an ingest, in one case newly. Under a new name, a file with another order is still stored with
its columns exchanged, without a warning.

A `*` now passes over files without rows, and the test has such a file. The other case [was fixed later](star_takes_another_order_under_a_new_name.md).

Another tester reran the case of a file without rows, which now passes.
