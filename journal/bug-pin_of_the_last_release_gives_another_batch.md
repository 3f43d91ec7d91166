# A pin from format 12 can give another batch with this release

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** A node that a batch reaches before it exists had its neighbors in a relation without times, and now has none.

**Cause.** The client applies the rule that no node has neighbors before it exists to every epoch.

**What is left.** The client would have to learn from which epoch a graph has used format 13. Until then an earlier pin loses those edges, which were a leak of its future.

**Test.** `python/tests/known_bugs/6-upgrades`, as an expected failure.
