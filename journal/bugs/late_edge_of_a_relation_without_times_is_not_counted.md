# A late edge of a relation without times was not counted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `ack.late` was 0, and nothing warned.

**Cause.** The count went by `time` alone.

**Fix.** Without a `time` it goes by `known_at`, and so does the warning.

**Test.** `regressions/test_backfills_and_lateness.py`: `test_a_late_edge_of_a_relation_without_times_is_counted`.

**Cost.** None.
