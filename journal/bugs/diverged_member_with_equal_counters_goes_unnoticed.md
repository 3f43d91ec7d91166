# A member that had diverged went unnoticed if its counters agreed

**Status:** fixed

**Found by.** Reading the code. It has not been seen to happen, since it takes another bug or bad memory.

**How it showed.** A member that gave a node another handle, or an epoch another clock, would have gone on.

**Cause.** Members compared only counters.

**Fix.** From format 14 on, the state has a running hash of every epoch's record, which is compared too.

**Test.** `states_whose_counters_agree_have_other_fingerprints_if_their_epochs_differ`.

**Cost.** Each member encodes each epoch's record once more.
