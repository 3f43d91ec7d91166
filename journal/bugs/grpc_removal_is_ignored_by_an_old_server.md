# An old server acknowledged a gRPC removal and ignored it

**Status:** shown impossible in the released servers, and now detectable

**Found by.** Its authors, who documented it.

**How it showed.** During a rolling upgrade from 239b0ff6, a server of that release skips `remove` and the strings as unknown fields, and acknowledges the write.

**Cause.** Protobuf skips unknown fields, and a released server cannot be changed.

**Fix.** None is possible in those servers. A reply now has `removals`, so a caller can tell that they were taken. The Python client already refuses to send them before the upgrade is finished.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_a_grpc_write_says_how_many_removals_it_took`.

**Cost.** One more field. A caller that neither checks it nor finishes the upgrade first still loses the removal.
