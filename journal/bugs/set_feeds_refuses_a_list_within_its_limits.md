# `set_feeds` refused a list that was within its limits

**Status:** fixed

**Found by.** A tester.

**How it showed.** 4,096 names of 60 KiB in all were refused.

**Cause.** The limit of 64 KiB was on the encoded request.

**Fix.** Such a request may have 80 KiB.

**Test.** `regressions/test_waited.py::test_the_longest_list_of_feeds_is_taken`.

**Cost.** None.
