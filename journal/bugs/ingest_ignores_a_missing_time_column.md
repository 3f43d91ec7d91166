# Rows whose column of times was missing got the clock's time

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Rows of the days 50 and 60 had been written with `partition_cols=["day"]`. `shoal ingest --nodes rows --time day` succeeded, and a read as of day 20
saw the row of day 60.

**Cause.** Rows need no times, so only a table of edges had to have the column. Such a table leaves the column out of its files.

**Fix.** An import or an ingest refuses nodes that lack the column and lie in folders that are named after it. An ingest of nodes alone refuses a `--time` that they lack.

**Test.** `python/tests/regressions/test_input_values.py::test_rows_whose_column_of_times_is_missing_are_refused`.

**Cost.** A script that gives `--time` for rows that have none must leave it out.

**Review.** A tester who had not seen the fix named such a folder with a closing slash, with `..` and as a URL, and each was refused. A path that itself ends in `time=60`
is still accepted, and its rows get the clock's time. So do rows on standard input that lack the named field.
A line that lacks the named time is [now refused](lines_ignore_a_missing_time_field.md).
