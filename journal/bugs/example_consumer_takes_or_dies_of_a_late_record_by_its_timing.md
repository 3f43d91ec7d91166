# The example consumer took a late record or died of it, by its timing

**Status:** fixed

**Found by.** A tester.

**How it showed.** A payment that was eight days late was written if it was read with the one before.

**Cause.** The consumer gave it a `known_at`, which `--max-late` went by.

**Fix.** A record that is out of order begins a new write, and the consumer dates nothing.

**Test.** `test_examples.py`: `test_the_consumer_catches_up_and_stops_at_a_record_that_is_too_late`.

**Cost.** A log that is often out of order makes small writes.
