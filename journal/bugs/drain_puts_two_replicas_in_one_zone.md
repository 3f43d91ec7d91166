# A drain put two replicas in one zone

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Nine servers in three zones, one drained: 8 of 36 partitions had two voters in a zone when the drain returned.

**Cause.** Only servers that were building fewer than two replicas were candidates, and the best of those was taken even in the wrong zone.

**Fix.** `Spread::restore` compares the choice with the best of all fit servers, and waits if that is in a better zone. A replica that still answers also waits for a server that is only silent. Reviving a partition without a majority still takes any server.

Nearby, addresses at which no server had started counted towards a split network, which stops every replacement. They no longer do.

**Test.** `no_drain_or_replacement_puts_two_voters_in_a_zone_while_three_zones_have_room` (200 seeds) and the test after it, in `catalog/tests/catalog/repair.rs`.

**Cost.** A zone's lost server is rebuilt by that zone's servers alone, two replicas each at a time.
