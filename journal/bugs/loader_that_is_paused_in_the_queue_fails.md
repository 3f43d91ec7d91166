# A loader that was paused while its batch waited for a turn failed at once

**Status:** fixed

**Found by.** A tester. `test_a_loader_outlasts_a_pause_of_its_process` also failed now and then on a busy machine.

**How it showed.** After a pause longer than its timeout, a loader raised `Unavailable`: "It waited 0.0ns for servers".

**Cause.** Only the read itself noticed that its own process had used up its time. A batch waits in three queues before that: for the process's first batch, for admission, and for the cluster's turn. It left each with no time, and a read with no time never counted as stalled.

**Fix.** All three queues ask one function for the deadline at every tick. That now notices a gap of a quarter of the timeout, and starts the time afresh. A read that begins with no time gets its second try too, which covers a pause between the queue and the read.
Never refusing a patient batch in the queue would be simpler. But with the cluster down, a batch behind many others would then fail only after many timeouts.

**Test.** `admission::tests::a_patient_batch_is_not_refused_for_the_time_that_its_process_stood_still`, and the one after it.
