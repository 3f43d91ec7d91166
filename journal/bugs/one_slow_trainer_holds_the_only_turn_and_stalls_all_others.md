# One job behind a slow link held the only turn

**Status:** fixed

**Found by.** A tester, before [one giver](../turns.md#one-giver) was released.

**How it showed.** A job's batches ran out of time on a link of its own. Another job, beside idle servers, fell from 8.25 batches a second to 0.6. With e7b97da6 it kept 7.76.

**Cause.** The late batches lowered the cluster's one limit to 1, and each held that turn for its whole timeout.

**Fix.** A process needs no turn while its last batch was quick. Under a shared overload that frees nobody for long, since the giver raises its limit until batches take twice that time. The quick job then kept 8.4 batches a second.

That left jobs whose batches are not quick. So a process whose last batch ran out of time, or took over 60% of it, is a *straggler*, and stragglers have a second queue with its own limit.
A job whose batches took a quarter of their timeout then kept 2.24 of 2.25 batches a second. With one queue it had kept 1.28 of 2.12.

**Test.** `pacing.rs::a_batch_without_a_turn_frees_its_process_only_for_as_long_as_all_are_quick` and `a_process_is_a_straggler_from_a_late_batch_until_one_has_time_to_spare`, and `server/src/reads/turns.rs::late_batches_of_one_job_leave_a_turn_for_another`.

**Cost.** The slow job's first batches still wait in the ordinary queue. So do those of a job that fills a link of its own but stays within 60% of its timeout, which can delay others. That was not measured. A job with much smaller batches than the others' does not queue. In single runs, 92 like trainers got from 3 to 7 batches each, where they had got 4 to 6, and one of a job's first 124 batches failed, where none had. That may be chance.
