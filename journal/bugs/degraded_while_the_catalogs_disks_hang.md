# The status said that all writes work while the catalog's disks hung

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The disks of three of five members hung, while the partition had two sound replicas. Every write ended in doubt, and `available` was true.

**Cause.** The status asked whether the catalog has a majority, which takes no sync.

**Fix.** It also asks for a majority of members whose disks neither hang nor are too slow (`Survey::can_commit`).

**Test.** `test_storage.py::test_the_status_shows_disks_that_are_too_slow_for_a_write`.

**Cost.** None.

**Review.** A tester who had not seen the fix read it and reran the first script. With three hanging disks the status showed an outage. With two it was degraded, and
writes worked.
