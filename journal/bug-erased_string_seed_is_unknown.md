# A replay whose string seed was erased raises `UnknownNode`

**Status:** open

**Found by.** A tester of edits.

**How it showed.** It should raise `Erased`, or leave the seed out with `allow_erased=True`, as it does for an integer.

**Cause.** The client refuses a string that it cannot find before it samples, and the string is gone from every epoch.

**Fix.** None yet.

**Test.** `known_bugs/test_edits.py`.
