# One rank evaluated alone on its share, with no error

**Cause.** Any earlier loop of the other ranks counted as their part in the pass.

**Fix.** A rank waits at the end of a pass until the others reach it too. One that has begun the same loop gets five seconds, so that a stalled rank holds up nobody.

**Test.** `python/tests/regressions/test_shares.py`.
