# A file of removals that came again removed later edges

**Status:** fixed

**Found by.** A tester.

**How it showed.** A copy of a finished file was applied again, at the clock.

**Cause.** Only records with a `time` were recognized as old.

**Fix.** Removals are recognized by their `known_at`, even if it equals the feed's latest.

**Test.** `regressions/test_ways_of_removing.py`: `test_a_file_of_removals_that_comes_again_takes_no_later_edges`.

**Cost.** None. Removals without `known_at` are noticed only as edges without times are.
