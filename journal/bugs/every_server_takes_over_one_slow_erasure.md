# Every server took over one slow erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a restart on busy machines, all three servers traced a hub's edges, and each committed every step.

**Cause.** Only a committed step counted as progress, so tracing looked like silence. A server that had begun never gave way, and each attempt ended after 600 s.

**Fix.** A gateway works on an erasure only while it has the catalog's lease, which it renews every five seconds. A lease ends after 30 s, or at once if its server is down. A caller's second copy waits for the lease too. A takeover has no deadline.

**Test.** `an_erasure_has_one_owner_until_that_gives_up_stalls_or_goes_down` in `catalog/tests/catalog/erasures.rs`.

**Cost.** Two more entries of the catalog's log for each erasure, from format level 3 on.
