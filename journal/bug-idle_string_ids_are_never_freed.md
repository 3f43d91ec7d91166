# The strings of dropped nodes are never freed

**Status:** open

**How it showed.** With `--drop-idle`, after 60 turnovers of 20,000 nodes, a graph with string ids took 188 MiB of disk, and one with integer ids took 10.

**Cause.** The table of strings is a hidden graph without a window, and nothing removes a row from it.

**Fix.** None was built, because no table of bounded size can keep both promises: that a string's integer is permanent, and that two strings never share one.

Take strings S and T with the same hash H, such as the pair in `test_names.py`. S gets H, goes idle, and is forgotten. The cluster is now in the state that it would have had without S, so T gets H. When S returns, it must
either share H or get another integer, and whoever has saved H for S now reads T. Keeping only the strings that have collided does not help, since T comes after S is gone. Nor does another hash, since there are more strings than integers.
Among 3 billion strings such a pair is about as likely as not. A counter would never give an integer twice, but a forgotten string would return with a new one. So something must be kept for every string that was ever seen.

It could be far less than the 160 bytes of today. The integer and a second hash of 64 bits would do, on disk alone, which would make the growth ten times slower and take it out of memory. That needs a new kind of file in every replica, with its look-up, copying and repair, and the table
would have to learn which nodes every pin still holds. It was not tried.

Until then, [a renewal](../docs/renewal.md) sheds the strings of dropped nodes, and keeps the integers of those that exist. docs/string-ids.md now says so.

**Test.** `python/tests/known_bugs/4-memory-and-disk/idle_string_ids_are_never_freed.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
