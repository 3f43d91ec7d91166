# A small member of the catalog outgrows its memory once the others need it

**Status:** open

**How it showed.** Five servers were all members. Two had 100 MiB and no replica, and one of the others was down. Under writes of 20,000 new nodes each, a small one passed its limit within ten seconds.
It also happens if the fault comes later: a member that had fallen behind at 41 MiB took what it had missed, and held 121 MiB. After a pause, both small members did so, although one would have been enough.

**Cause.** A member that a majority needs [takes every entry](bug-small_server_is_killed_by_larger_peers.md), whatever its memory. Only the replicas refuse a write of up to 131,072 new nodes, and here they have room.

**Fix.** None yet. The leader would have to refuse new nodes while a needed member is short. A member that has fallen behind would also have to catch up without holding the whole log in memory.

**Test.** `python/tests/known_bugs/4-memory-and-disk/needed_member_is_killed_by_new_nodes.py`.

**Cost.** None.

**Review.** An independent review wrote the script.
