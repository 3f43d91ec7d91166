# The checker blamed a pin for lacking a node that came later

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A pin was asked for a later node as of an expired time. It said `UnknownNode`, and the checker said that promise 2 was broken.

**Cause.** `Model::lacks` wanted `UnknownNode` from the oracle's read, which tests for `TimeExpired` first. Both errors are true.

**Fix.** The oracle is asked only whether the node existed, as the typed model already did.

**Test.** `test_checker.py`, which also checks that the same error about a node that the pin has is still caught.

**Cost.** None.
