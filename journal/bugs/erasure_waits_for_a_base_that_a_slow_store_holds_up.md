# An erasure waited for as long as a backup copied a partition

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With a slow store, an erasure had not ended after 120 s.

**Cause.** Each read of a lent checkpoint extended its loan, and its files held up the purge.

**Fix.** Once a purge has been due for 15 s, the loans of checkpoints from before it end. The backup or the repair goes on from a later checkpoint.

**Test.** `a_purge_ends_the_loans_of_earlier_checkpoints` in `server/src/replicas/slot.rs`.

**Cost.** A base or a copy that a purge overtakes fetches the files that have changed.
