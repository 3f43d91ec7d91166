# A device's cache outgrew its size

**Status:** fixed

**Found by.** A tester of the read path.

**How it showed.** After five replacements of a group, a loader held 148 MiB with a `device_cache_bytes` of 30.

**Cause.** Its caches are kept by table, and a group that is added again is a new table.

**Fix.** A loader that follows a group drops all of its caches.

**Test.** `test_device_cache.py::test_the_cache_of_a_replaced_group_is_freed`
