# A server that had stopped for another history said that it was ready

**Status:** fixed

**Found by.** [The seventh audit](../audit.md#the-seventh-audit), when `shoal check` began to demand that stop.

**How it showed.** Every server but one was put back from an image. They stopped, as they should, but `/ready` answered 200 on each. `shoal_ready` says the same, so its alert would not fire.

**Cause.** Readiness looked at the disk, the member's start and the replicas, and not at whether the server had stopped.

**Fix.** A server that has stopped is not ready, and gives the two histories as the reason.

**Test.** `shoal check --servers 12 --faults 8 --seed 1`. Before, three runs of three that put images back waited in vain for the servers to leave service.

**Cost.** One more look at a field for each probe.

**Review.** None yet. The auditor wrote the fix.
