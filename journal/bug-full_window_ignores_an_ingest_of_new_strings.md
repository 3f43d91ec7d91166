# A full window does not follow an ingest of new string ids over a gap

**Status:** open

**How it showed.** A server's memory was full, and the feed went on at a time at which all stored edges were outside the window. With integer ids [the clock
followed it](bug-full_window_never_frees_itself.md). With new string ids that came through `shoal ingest`, it stayed where it was, and so did the edges. Nothing
is lost, and `shoal clock --move-to` ends it.

**Cause.** An ingest records new strings while it reads ahead, and is refused there, before any server has seen its times.

**Fix.** None was built. Reporting the times of the refused strings, as Python's `write` does, would be wrong: earlier records may still wait to be written, and
would then be late. The strings would have to be recorded after the rows and edges have been merged by time, and their times reported only once every earlier
record is in the graph.

**Test.** `python/tests/known_bugs/4-memory-and-disk/full_window_ignores_an_ingest_of_new_strings.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
