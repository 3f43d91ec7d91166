# One gateway that lacked memory refused a large write for the whole cluster

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** In the scenario with four large writers, writes raised `Unavailable` after 2.2 of their 5 s, with "server 4: the memory is nearly full", while the status said that all writes work. No second server had been tried.

**Cause.** The client stops sending copies 1.5 s into a call if memory is full. That was meant for the replicas of a partition, which every gateway needs. But a gateway may find its own memory full only after it has looked up a large write's nodes, which can take that long.

**Fix.** A refusal that names no partition ends the call only once three gateways, or a majority, have been tried.

**Test.** `crates/client/src/progress.rs::one_gateway_that_is_slow_to_find_its_memory_full_does_not_end_a_write`, in which no further copy was wanted.

**Cost.** If every gateway lacks the memory, a large write is refused after up to three tries and not one, within its timeout.

**Review.** An independent review saw the test fail with the old rule, and read the new one with copies that fail in other ways. It found nothing, and did not reproduce the bug on real servers.
