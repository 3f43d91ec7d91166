# Scoring and writes stayed down after two servers had paused for four seconds

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 32 servers scored payments through gRPC with under half of their cores. After the pause, nearly every payment and write failed for as long as payments arrived, and leaders stepped down one after another.

**Cause.** Lateness made work. A cancelled call, a silent call, a long wait for a connection and a read near its deadline each opened connections, thousands a second in all. Reads that had waited for a shuttle left alone, without limit. One thread shook hands with callers that had long gone, and Raft waited behind them.

**Fix.** [The design](../overload.md): one admission, one budget, one read that asks for a lost partition, and two doors. From 12 to 24 s after the pause, no payment or write then failed, and no connection was opened.

**What failed.** With only the pool's connections bounded, it still collapsed, at 3,700 connections a second. Of those, 88% were each failing read's search for a restore.

**Test.** `regressions/test_overload.py::test_reads_that_fail_in_a_stall_leave_few_connections_and_calls` and `test_a_server_shakes_no_hands_with_callers_that_have_left`. Both fail at e7b97da6.

**Cost.** See the design. A read that could not end in time is now refused early.
