# Opening a replica took more memory than its claim

**Status:** fixed

**Found by.** [The audit of memory](../auditing-memory.md).

**How it showed.** After one write of four million edges, a start took 153 MiB for a replica that had claimed 92. No kill was seen.

**Cause.** The claim had what the replica keeps, and not the log that it reads and decodes on the way. Writes left room for that, but the rows of the replicas that were open already did not.

**Fix.** Opening also claims `Manifest::replaying_bytes`.

**Test.** `test_a_large_write_is_taken_fetched_applied_merged_and_loaded_again` in `python/tests/regressions/test_audited_memory.py`.

**Cost.** Rows make way for that while a replica opens.
