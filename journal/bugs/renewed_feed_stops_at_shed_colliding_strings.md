# After a renewal, a feed was refused if two shed strings had the same hash

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Two colliding strings had gone idle before the export. On the new graph, the feed's first records were said to differ from those already ingested.

**Cause.** [A fix](renewal_keeps_every_dropped_string.md) takes a shed string's id to be the one that it would get, which is untrue of the second of two that collide.
An export listed only the collisions of living nodes.

**Fix.** The export of a graph with `--drop-idle` reads the whole table of strings, and lists every collision.

**Test.** `python/tests/regressions/test_renewals.py::test_a_feed_that_is_read_again_brings_back_no_dropped_string`. By hand, an export found such a pair among 300,000
strings on disk.

**Cost.** That export takes longer, by under 0.7 s for those 300,000 strings.

**Review.** A tester who had not seen the fix ran the first script again, and exported a graph whose nodes had all gone idle, two colliding strings among them. The second
string kept its id after an import, after an ingest, and after a second export and import. Faults during the export were not tried.
