# A table with 256 named features could not be imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It was read and partitioned, and then refused.

**Cause.** As for [the backup](backup_with_a_group_of_named_features_cannot_be_imported.md).

**Fix.** The same.

**Test.** `regressions/test_whole_copies.py`: `test_a_table_of_many_named_features_is_imported`.

**Cost.** None.
