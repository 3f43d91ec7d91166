# A rank that waited in the store gave no sign of life

**Cause.** The signs used the connection that the waiting thread had locked.

**Fix.** They have a connection of their own.

**Test.** `python/tests/regressions/test_shares.py`.
