# An iterator that was kept for examples gave the state its own place

**Cause.** The state followed whichever loop had moved last.

**Fix.** It follows the latest loop that was more than a look, and is not resumed if two loops fit.

**Test.** `python/tests/test_course.py`.
