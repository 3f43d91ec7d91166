# A look after `set_epoch` made ranks overlap

**Cause.** Shares depended on the pass, and the look used one up. The ranks had 51 of 64 seeds.

**Fix.** Shares are fixed. See [ranks](../ranks.md).

**Test.** `python/tests/test_course.py`.
