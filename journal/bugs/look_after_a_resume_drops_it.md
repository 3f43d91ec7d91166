# A look after a resume dropped the rest of the pass

**Cause.** `next(iter(loader))` counted as the resumed loop.

**Fix.** A loop of up to three batches leaves a resumed place alone. See [ranks](../ranks.md).

**Test.** `python/tests/test_course.py`.
