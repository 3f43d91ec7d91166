# The example consumer could not catch up

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After ten days away it died at every start.

**Cause.** It put the backlog in one write, which broke `--max-jump`.

**Fix.** It halves a refused write, and stops only at a record that is refused alone.

**Test.** `test_examples.py`: `test_the_consumer_catches_up_and_stops_at_a_record_that_is_too_late`.

**Cost.** None. The catalog still judges the jump of a whole write.
