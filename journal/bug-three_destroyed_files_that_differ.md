# A partition stays down if each replica has lost much of a file that only it had

**Status:** open

**How it showed.** Three replicas saved the same writes in different steps. Once the stored parts were gone, one file of more than 32 KiB was overwritten with zeros on each. Every row and
edge is intact on some server, but the partition stays down. Its files are kept, and no wrong answer is given.

**Cause.** No peer has the file, and its [parity](bug-three_damaged_checkpoints_that_differ.md) mends only 31 KiB in each 2 MiB.

**Fix.** The parity was built, and covers the narrower damage. A repair that pools the sound rows and lists of several checkpoints was thought through, and not built. A manifest does not say which versions a
file of rows held, and compaction mixes epochs in one file, so nothing could prove that the pooled rows are all that there were. A missing version would be served as its predecessor, which is worse than no answer.
That repair needs a digest of each checkpoint's contents that does not depend on its files. The other way is for all replicas to save and compact in the same steps, which one that was away, or is short of room, cannot do.

**Test.** `python/tests/known_bugs/1-lost-data/three_destroyed_files_that_differ.py`, which is expected to fail. With the argument `control` only two disks are damaged.

**Cost.** None.

**Review.** Not yet reviewed.
