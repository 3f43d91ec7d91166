# An unpin in doubt removed a pin that was set again

**Status:** fixed

**Found by.** A tester, in the fix for late changes.

**How it showed.** The job pinned the same epoch again, and the late unpin still landed.

**Cause.** The first fix noted only the pins that changed something.

**Fix.** Every acknowledged pin is noted.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** A repeated pin raises the map's version.
