# After restarts, the export of a pin had later row times than the pin

**Status:** fixed

**Found by.** A tester.

**How it showed.** The restored graph left out late rows that the original had taken after the pin.

**Cause.** The `row_time` that a later write replaced was kept only in memory. A first fix made the export ask every replica, and warn if all had forgotten.

**Fix.** From format 14 those times are saved with the nodes (`graph/src/former.rs`). Replicas must write the same bytes, though each may have forgotten other times. So the first checkpoint in that format notes in the manifest
the epoch from which all of them know everything, and only later changes are saved, in an order that does not depend on how memory holds them. An older pin still gets the warning.

**Test.** `regressions/test_exports_of_pins.py`. `graph/tests/graph/identical.rs` shows that replicas still write the same files.

**Cost.** 20 bytes on disk for each late row within the retention time, and at most as much for each node and pin.
