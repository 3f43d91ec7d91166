# A pickled graph held its token

**Cause.** `__reduce__` passed on all settings.

**Fix.** Only the pickler of `multiprocessing` and `copy` get the token.

**Test.** `python/tests/test_access.py`.
