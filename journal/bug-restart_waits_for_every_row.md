# After a restart on a slow disk, replicas wait for their rows far longer than 11 seconds

**Status:** open

**How it showed.** [memory.md](../docs/memory.md#after-a-restart) promises that a replica serves after 11 s, even if its rows are still loading. An independent audit restarted servers with three replicas and 390 MiB of rows
on disks of 10 MiB a second. The first read was answered after 41 s, when every row had been loaded. 3343da7 does the same. Nothing is lost, and no answer is wrong.

**Cause.** `Replicas::warm` in `server/src/replicas/memory.rs` looks at its deadline only between steps. A step loads 128 MiB on each of up to eight threads, and all of a server's replicas take theirs at once.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/6-promises/restart_waits_for_every_row.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
