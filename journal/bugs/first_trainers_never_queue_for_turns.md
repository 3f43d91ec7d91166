# The first trainers never queued for turns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Beside 90 others, they got five to ten times the batches of the median trainer.

**Cause.** A batch without a turn prolonged its process's freedom from turns, if it was quick or ended just after that had run out.

**Fix.** Only a turn that was given without waiting frees a process for five seconds. A quick batch frees it only until one that is not. [One server gives all turns](../turns.md#one-giver), so there is one queue.

**Test.** `pacing.rs::a_batch_without_a_turn_frees_its_process_only_for_as_long_as_all_are_quick`.

**Cost.** In a cluster that keeps up, a process whose batches are not quick asks for a turn every five seconds, on a connection that it keeps.
