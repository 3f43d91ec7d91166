# Replicas acknowledged a write that they could not save

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Three million new nodes were acknowledged on disks of 220 MiB, and no checkpoint succeeded again.

**Cause.** A part was taken to need twice its size on disk. A new node needs six times.

**Fix.** The part's cost includes its checkpoint and its first compaction. Once it is applied, `Replica::owed` keeps that disk from counting as free. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_write_that_its_replicas_could_not_save_is_refused`. Without the fix the write is acknowledged.

**Cost.** The disk counts as full somewhat earlier.

**Review.** An independent review filled disks of 250 MiB with random writes from six writers, and watched for three minutes. No compaction failed, the new nodes of every acknowledged write were read, and small writes went on.
