# A read that timed out at a server which was still loading its rows did not say so

**Status:** fixed

**Found by.** The author of [an earlier fix](reads_fail_while_memory_is_short.md), by reading.

**How it showed.** A server was restarted on a disk that took half a second for each read. It began to answer after six seconds, with most rows still on disk. A read then failed with "server 0 has been silent for 1.4s".

**Cause.** A server's reports named its disk only if it had evicted rows.

**Fix.** They now also say that it is loading rows, and the error adds "Server 0 is still loading its rows from disk".
If a shortage of memory begins during a read's last call, no report can tell the client in time. The next read names it, and the general message now lists disks among the causes.

**Test.** `a_timeout_names_the_servers_that_last_said_that_they_are_loading_rows` in `crates/scheduler/tests/disks.rs` covers the client. The server's side was checked by hand, as above.
A test on a real server failed without the fix and passed with it, but its read did not always time out, so it was taken out. A disk that hangs cannot stand in, since the server would then never begin to answer.

**Cost.** One optional field in the report, which earlier clients ignore.
