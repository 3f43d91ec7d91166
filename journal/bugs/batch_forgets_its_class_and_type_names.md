# A batch lost the class of its `Data`, and the names of its types

**Cause.** It was a new `Data`.

**Fix.** It is an emptied copy of the user's.

**Test.** `python/tests/test_ported_scripts.py`.
