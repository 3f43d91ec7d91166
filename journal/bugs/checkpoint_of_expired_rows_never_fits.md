# A checkpoint of expired rows never fits, if another program has taken its room

**Status:** open

**Found by.** It was [reasoned about](../full-disks.md), and has now been shown.

**How it showed.** 45 MiB of stored writes held 1 MiB of live rows. With 30 MiB free, the checkpoint failed for ever, so the writes were never deleted. It takes checkpoints that are held up first, since one is due after 16 MiB.

**Cause.** A checkpoint writes every version since the last. They are pruned only once it has recorded that their epochs have expired.

**Fix.** None was built. Leaving them out changes the files that all replicas must agree on, so it needs a new kind of order, and pruning before the save. Freeing the room that the other program took ends it.

A second look found nothing smaller. The store relies on unsaved rows being neither pruned nor evicted, and a replica can save only at an epoch for which it noted its state. Either change would also leave the checkpoint stuck if the other program took a little more.

**Test.** `known_bugs/4-memory-and-disk/checkpoint_of_expired_rows_never_fits.py`.
