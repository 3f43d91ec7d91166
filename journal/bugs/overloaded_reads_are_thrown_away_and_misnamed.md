# Overloaded reads were started again too late, and blamed a missing majority

**Status:** fixed

**Found by.** A simulation.

**How it showed.** The simulator's `faults` lost 35 reads in seeds 0 to 63. Eleven had thrown their batch away late, to settle for an older epoch, and 26 said
"no majority" when there was one.

**Cause.** A replica with a long queue is silent, and counted as lost in both decisions.

**Fix.** A silent replica counts as lost only if there is time to fetch everything again. It counts as missing only if it has not been heard in this read, and
has been silent for half of its time or for earlier calls too. A client cannot tell such a server from a paused one, so some overloaded reads still say "no
majority".

**Test.** `crates/scheduler/tests/stragglers.rs`: `a_read_starts_again_at_an_older_epoch_only_if_it_has_the_time` and
`replicas_with_long_queues_are_not_called_missing`.

**Cost.** None was seen, and no gain in the count of lost reads either. That scenario overloads its servers, and its losses come in a few seeds, which change
with any change to the scheduler. Seeds 0 to 63 lost 35 reads before and 84 after. Seeds 64 to 255 lost 662 before and 574 after, of 1.3 million. A read can
still start again late because a witness has restarted.

**Review.** An independent review took out each fix, and saw its test fail. It tried no variants.
