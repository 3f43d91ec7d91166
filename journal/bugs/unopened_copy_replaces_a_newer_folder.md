# A copy that had failed to open later replaced a newer folder

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** It was found by reading, and confirmed by the test below. A finished copy failed to open, and the replica in use went on and saved later
writes. At the next start the copy was opened, and the other folder deleted.

**Cause.** The folder with the highest number was taken for the one with the most writes.

**Fix.** The folder with the latest epoch counts (`replicas/generation.rs`). A copy that failed to open is also deleted once a later one is finished, so that
they do not pile up.

**Test.** `crates/server/tests/simulation/repairs.rs::a_copy_that_failed_to_open_does_not_replace_a_replica_that_went_on`. Without the fix a write is gone.

**Cost.** None.

**Review.** An independent review killed real servers at random moments of their repairs, under writes, and read the choice among folders of equal and unknown
epochs. It found nothing.
