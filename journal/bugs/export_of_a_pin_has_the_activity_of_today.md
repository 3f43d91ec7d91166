# The export of an old pin gave each node today's last activity

**Status:** fixed

**Found by.** A tester.

**How it showed.** The restored graph kept idle nodes for nine windows too long.

**Cause.** A replica kept only a node's latest activity.

**Fix.** It notes what each epoch replaces, as it does for row times (`graph/src/nodes/activity.rs`). Three other designs were rejected without being built. A cap at the pin's clock is wrong by up to a window. Working the time out from the exported
records misses superseded rows and shorter windows, and so drops live nodes. Keeping every note for the retention time would take about 5 GB, three times over, at 200,000 edges a second.
So each save of the nodes keeps the notes of pins, and as many of the latest as the partition has nodes. An epoch that is pinned only after that gets a later epoch's times, with which no node goes too soon.

**Test.** `regressions/test_exports_of_pins.py`. `graph/tests/graph/identical.rs` shows that replicas still write the same files.

**Cost.** With `--drop-idle`, each epoch sorts the nodes that it makes active. A note takes 20 bytes, and a pin up to 40 for each node. No speed was measured.
