# Damage in every member's log stops the cluster, although each entry is intact elsewhere

**Status:** open

**How it showed.** Two bits were flipped in one frame of each of three stopped members' logs, each in another place. The cluster waited, and `shoal restore` said that no server
had a copy of the catalog. The damaged files are kept and no wrong answer is given, but only a backup or an export brings the graphs back.

**Cause.** Only [one flipped bit in a frame](bug-flipped_bits_erase_the_catalog.md) is put right. A member with worse damage takes its whole log for lost, and a restore does not read
such a log.

**Fix.** None has been attempted. It needs a repair that reads the sound frames of several damaged logs, and shows that no committed entry is missing from them.

**Test.** `python/tests/known_bugs/1-lost-data/damaged_logs_are_not_pieced_together.py`, which is expected to fail.
With the argument `control` one bit flips in each log, and every write is there.

**Cost.** None.

**Review.** An independent review reproduced it on real servers. That review has not been checked by another.
