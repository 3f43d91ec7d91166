# A removal in an empty relation cost the proof

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The unchanged copy was said to differ.

**Cause.** The first task of a table adds its waiting removals to the digest, and an empty table has no task.

**Fix.** The importer adds them then. Workers are unchanged, so those of the last release still agree.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_copy_is_whole_with_a_removal_ahead_in_an_empty_relation`.

**Cost.** None.
