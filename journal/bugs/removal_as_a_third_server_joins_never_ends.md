# A removal never ended if a third server was just joining

**Status:** fixed.

**Cause.** The leader planned third replicas from a state before the drain, and the catalog accepted both. Three replicas then had two servers left.

**Fix.** The catalog begins no replica that would give a partition more than there are serving servers. A drain already counted the moves under way, so whichever comes second is refused.

**Test.** `moves::of_a_drain_and_a_third_replica_that_need_the_same_server_only_the_first_is_accepted`.
