# A full window did not follow an ingest of new string ids over a gap

**Status:** fixed

**Found by.** A developer, while fixing a related bug.

**How it showed.** A server's memory was full, and the feed went on at a time at which all stored edges were outside the window. With integer ids [the clock
followed it](full_window_never_frees_itself.md). With new string ids that came through `shoal ingest`, it stayed where it was, and so did the edges.

**Cause.** An ingest records new strings while it reads ahead, and was refused there, before any server had seen its times. The reader cannot report those times itself: earlier
records may still wait to be written, and would then be late.

**Fix.** `cli/src/ingest/names.rs`. Strings that cannot be recorded while reading get stand-ins. The writer replaces them once every earlier record is in the graph, and if that is
refused for lack of room, it reports the time of the next record. Records that a restarted ingest passes over report nothing.

**Test.** `python/tests/regressions/test_reclaiming.py::test_the_clock_follows_an_ingest_of_new_strings`, with lines and with files. Without the fix both waited in vain for the clock.
The script that showed the bug says `ok`.

**Cost.** None while the cluster takes writes. When it does not, the error names the record, and no longer the file and row.

**Review.** A tester who had not seen the fix ingested two million records with new strings from lines, CSV and Parquet, with one or two copies of the command, which were
killed 169 times, through 53 kills and pauses of servers. Each record was there once, with its own ids and time. A full server was tried only through the fix's own test.
