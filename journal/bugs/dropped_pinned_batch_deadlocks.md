# Dropping a pinned batch could deadlock

**Cause.** Its finalizer took a lock that the same thread could hold.

**Fix.** See [gpu](../gpu.md).

**Test.** `python/tests/test_gpu.py`.
