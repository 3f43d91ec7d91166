# A feed that writes only records without times goes idle

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** A feed wrote a payment, and then only logins for longer than `idle_after`. Its next payment was late.

**Cause.** Only a write with a time counts as a feed's activity.

**What is left.** If every write counted, a feed that never again gives a time would hold the clock for ever, and in the end stop the others. That choice has not been made.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
