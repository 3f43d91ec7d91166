# A full graph never freed itself if only one relation had a window

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Payments had a window and logins none. Once memory was full, writes were refused for ever.

**Cause.** The gateway looked at the graph's own window, which it has only if every relation with times has one.

**Fix.** It looks at the shortest window of any relation.

**Test.** `regressions/test_waiting_feeds.py::test_the_clock_follows_refused_writes_if_only_one_relation_has_a_window`.

**Cost.** None.
