# An old edge could not be removed by its time

**Status:** fixed

**Found by.** A tester, in the first form of the fix.

**How it showed.** The removal of an edge from twelve years before the import was refused.

**Cause.** Ten years were taken for a wrong unit.

**Fix.** Only a timestamp in 1970 is, where every coarser unit falls.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_edge_from_long_before_the_import_is_removed_by_its_time`.

**Cost.** None.
