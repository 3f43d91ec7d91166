# A second restore made one of two histories give up its writes

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A cluster was restored while a majority was paused, took three writes, and was restored again. The old majority then took writes of its own. If it took more, the second restore was
given up as unused, and the three writes were gone. If it took fewer, it followed the restore, and its own were gone. Both were left only under `lost-*`.

**Cause.** The old servers compared their epochs with those that the latest restore had seen and kept. But the two histories had parted at the first, so the same numbers named other writes.

**Fix.** A restore's terms name the identities that it replaces, and a server is judged by the restore that replaced its own. Every server that follows a restore keeps the terms of all of them, in the file `restores`.
So they are also known if the chosen server is lost.

**Test.** python/tests/regressions/test_restore_interrupted.py::test_a_second_restore_loses_the_writes_of_neither_history. Without the fix one side leaves its history.

**Cost.** One more small file, which grows with each restore.

**Review.** An independent review read the choice of terms for two and more restores, and ran the test again. It found no fault in that. The gaps that it found in giving up a restore apply to a second one too, and are in
[the first bug's entry](reported_restore_loses_later_writes.md).
