# `sample_pairs` used the window of an earlier epoch

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After `set_window`, the next score of each connection and of each server's gRPC drew with half of the old window, and reported the new epoch.

**Cause.** Python and gRPC each worked out the default before the read, from the last schema that they had heard of.

**Fix.** Both call `Source::sample_pairs`, which reads again if the epoch that it got has another default.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_pairs_use_the_window_of_the_epoch_that_they_read`.

**Cost.** The first score after a change of the window is read twice.
