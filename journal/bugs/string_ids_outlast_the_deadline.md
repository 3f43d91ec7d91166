# Calls with string ids outlasted their deadline

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With `timeout=2`, a sample took nearly four seconds.

**Cause.** Each array of strings, the call itself and the wording of its error got a whole timeout each.

**Fix.** They share one `Deadline` (`python/shoal/_names.py`).

**Test.** `python/tests/regressions/test_deadlines.py`: `test_looking_up_string_ids_counts_against_the_deadline`. Without the fix a call takes nearly twice its
timeout.

**Cost.** None.

**Review.** An independent review played the script, where both calls ended after 2.0 s. It also tried timeouts from a billion seconds to infinity, which now pass through Python's deadline. It found no fault.
