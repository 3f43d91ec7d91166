# A `*` in the features left out columns that the first file lacked

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The second of two files had one more column. `--features 'risk_*'` imported only the first file's, and no note named the other.

**Cause.** Both the `*` and the note looked at the first file alone.

**Fix.** They look at every file. The file that lacks the column is then refused, as it always was if it came second.

**Test.** `python/tests/regressions/test_input_values.py::test_a_star_stands_for_the_columns_of_every_file`.

**Cost.** None.

**Review.** A tester who had not seen the fix added a file with one more column to a folder that had been ingested already. The next run was refused, and named the
column.
