# Python services kept three healthy servers down by reconnecting

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After two servers had paused for six seconds, nearly every read of 16 processes failed for half a minute and more. Each dialled over a hundred connections a second.

**Cause.** A failed read cost about three handshakes, and nothing bounded how fast a process dialled.

**Fix.** A cancelled small call keeps its connection, and further dials are paid from [a budget](../overload.md). The script then had no failure in 11,509 reads, and no dial.

**Test.** `regressions/test_overload.py::test_reads_that_fail_in_a_stall_leave_few_connections_and_calls`. At e7b97da6, its 384 failing reads open about 1,200 connections.

**Cost.** A server that has just returned may be dialled up to 0.64 s later than before.
