# A pool's worker filled a group that had been replaced

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Bare arrays that the parent could no longer write were acknowledged in its workers, with their columns swapped.

**Cause.** A copy of a connection took the present columns for those that the program knew.

**Fix.** Pickles and copies carry the columns that the program was told.

**Test.** `regressions/test_written_tables.py`: `test_a_copy_of_a_connection_knows_the_columns_that_its_program_does`.

**Cost.** A pickle holds the names of the columns.
