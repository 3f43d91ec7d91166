# Several large writes to small servers stay in doubt, and end late

**Status:** open

**How it showed.** In an independent audit, four writers each sent writes of about 50 MB to five servers of 500 or 600 MiB, with a timeout of 5 s, and sent them again with their keys. In three runs on a busy machine, such writes
stayed in doubt for over a minute, and attempts ended up to 1.3 s late. With no limit on memory they took 2 to 3 s at a like load. Small writes and reads went on, and no write was lost or applied twice.

**Cause.** Not known. Attempts that are given up at their deadline may keep the room from those that follow.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/4-memory-and-disk/large_writes_stay_in_doubt.py`, which is expected to fail. It showed doubts of 25 s in three of four runs, and none without the limit on memory.
It does not show the late endings.

**Cost.** None.

**Review.** Not yet reviewed.
