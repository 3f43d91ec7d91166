# The manual's gRPC writer crashed in a long outage

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After 1,024 tries, or 17 minutes, it raised `OverflowError` with its write in doubt.

**Cause.** Its pause was computed from `2**attempt`, which a float cannot hold.

**Fix.** The exponent stops at 5.

**Test.** `regressions/test_programs_of_the_manual.py`: `test_the_writer_for_grpc_outlasts_a_long_outage`.

**Cost.** None.
