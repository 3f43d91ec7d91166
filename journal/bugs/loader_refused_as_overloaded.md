# Batches were refused as overloaded with their whole timeout left

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After one stall of 3.5 s, a loader with a shorter timeout than its connection had later batches refused at once.

**Cause.** The estimate of a batch's time was capped by the connection's timeout, and not by the call's.

**Fix.** A batch is refused only once half of its own timeout has passed.

**Test.** `crates/client/src/admission.rs::a_batch_that_has_its_whole_timeout_left_is_not_refused`. The test before it asserted the bug, and now uses a batch
that has used up most of its time.

**Cost.** Under overload, a caller that passes ever shorter timeouts has fewer batches turned away early.

**Review.** An independent review ran the original script again and read the change. The changed test makes the same four checks with the same time left, now as
the rest of a longer timeout, and is as strict.
