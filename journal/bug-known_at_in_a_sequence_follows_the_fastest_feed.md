# In a sequence, an edge's `known_at` can follow the fastest feed

**Status:** open

**Found by.** A tester.

**How it showed.** A sequence had a login that was known at 50, and another edge with neither a time nor a `known_at`. The login got another feed's time of 100. No read sees an edge too early.

**Cause.** `Part::edges_follow_latest` is one flag for the whole write.

**What is left.** A part must say which dates the writer gave. That has not been tried.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
