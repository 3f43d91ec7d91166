# A small write to many groups killed servers that had `ulimit -d` or `-v`

**Status:** fixed

**Found by.** A tester.

**How it showed.** 64 groups in 12 partitions got 0.2 MB of rows. Servers with a limit of 4 GiB exited, and again at each start.

**Cause.** Each of a group's tables began with a mapping of 1 MiB. Prices count only the pages that are touched, and those limits count all.

**Fix.** A table begins with 16 KiB, which is four of the page that it takes anyway. That covers the tails of lists too.

**Test.** `test_budget.py::test_a_few_rows_in_many_groups_fit_under_ulimit_d`.

**Cost.** A large table has six more mappings. The first page of a table is still not priced.
