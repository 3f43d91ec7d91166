# A line's `known_at` in another unit leaked the future

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A number of milliseconds beside a timestamp was raised to that timestamp. A file with it was refused.

**Cause.** Lines and files each had their own code for `known_at`.

**Fix.** Both call `dating::read_known_at`.

**Test.** `regressions/test_ways_of_removing.py`: `test_a_known_at_in_another_unit_is_refused_in_lines_as_in_files`.

**Cost.** None.
