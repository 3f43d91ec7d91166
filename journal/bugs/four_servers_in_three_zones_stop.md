# The catalog did not survive the largest of three zones

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Four servers were in three zones, and the zone with two failed. Every partition kept its majority, but writes stopped. More servers in that
zone made no difference.

**Cause.** The catalog took as many members as it could, up to five. With two zones of a single server, half or more of four or five members are in the third.

**Fix.** In just that case the catalog has three members, one in each zone (`seat_count` in catalog/src/repair.rs). It shrinks only while all members answer,
and grows again when the zones allow. It needs format version 10 (`SEATS_BY_ZONE`).

**Test.** crates/catalog/tests/catalog/zones.rs::the_catalog_survives_any_one_of_three_or_more_zones, and
python/tests/regressions/test_repair.py::test_four_servers_survive_the_zone_that_has_two, which waits in vain without the fix.

**Cost.** Five or more servers in such zones have a catalog that survives the loss of one member, or of any zone, and no longer that of any two members.
With three members, one that restarts waits while another is down, and a start of the whole cluster needs all three.

**Review.** An independent review found that the fix stopped rolling upgrades. As soon as an upgraded server led, the catalog shrank to three members, and the status of every
server of the earlier release said for good that it was "still adding members". The catalog now shrinks only after `shoal upgrade`
(zones.rs::the_catalog_keeps_its_members_while_an_earlier_release_may_run).
