# Three flipped bits lose a partition whose replicas have different files

**Status:** open

**How it showed.** An independent review had three replicas save the same writes in different steps, waited until the stored parts were gone, and flipped one bit
on each, in a file that only that replica had. Every row and edge is intact on some server, but the partition stays down. Its files are kept, and no wrong
answer is given. Under steady writes, most files but those of the import are of this kind. The same holds for a file that only two replicas have, if both copies are damaged.

**Cause.** A repair works on whole files, and replicas choose for themselves when to save and to compact.

**Fix.** Going [back to an earlier checkpoint](bug-damaged_checkpoints_lose_writes_that_are_still_stored.md) was built, and covers only files of the last minute or two.
The rest needs a repair that reads the sound lists and rows out of several damaged checkpoints, or replicas that all save at the same epochs. Neither has been tried.

**Test.** `python/tests/known_bugs/1-lost-data/three_damaged_checkpoints_that_differ.py`, which is expected to fail.

**Cost.** None.

**Review.** The review that found it has not been checked by another.
