# A read that could have waited was told that its history was gone

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** One of three servers started on an old backup, and the others 14 seconds later. A read with a timeout of a minute raised `OtherHistory` after two
seconds, although the history stayed.

**Cause.** [A fix](old_client_waits_for_servers_of_a_lost_history.md) believed one server with a new history after two seconds, if the others were silent.

**Fix.** A read now asks that only in the last third of its time, or its last two seconds.

**Test.** `test_old_clients.py::test_a_read_waits_for_servers_whose_return_ends_a_restore_of_a_minority`.

**Cost.** An old client learns of such a backup only near its timeout. If the others return later than that, the read has raised `OtherHistory` in place of `Unavailable`,
and the connection works again once they are back.

**Review.** A tester who had not seen the fix reran the script, and the read waited ten seconds and got its rows. In the earlier bug's script, all twelve calls of an old
client still raised `OtherHistory`.
