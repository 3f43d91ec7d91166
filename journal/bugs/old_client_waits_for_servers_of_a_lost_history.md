# After a return to a backup of a smaller cluster, an old client was told to try again

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Three servers were backed up, the cluster grew to six, and it went back to the backup on the three. An old client's reads of a partition that had two
replicas on the retired servers raised `Unavailable` again and again, and not `OtherHistory`. The error's text does say that a server holds another history, and no answer
is wrong.

**Cause.** A client believes that its history is gone only if a majority of a partition's replicas say so, since another cluster may have taken over some addresses.

**Fix.** A read that has lacked a majority for two seconds, or for a third of its time, asks every server for the graph. It raises `OtherHistory` if a graph with the same id works under another history's name, and no server
answers for the client's own (client/src/net/successor.rs). A cluster that has taken over some addresses has no graph with that id, so the client goes on waiting.

**Test.** python/tests/regressions/test_old_clients.py.

**Cost.** Such a read asks once, and stops at the first server that has its history. If there is none, asking takes up to two seconds of the read's time. A backup that is tried out at one of the live cluster's addresses,
while no live server answers, cannot be told from a return to that backup, and raises `OtherHistory` too. The client works again once a live server does.

**Review.** A tester who had not seen the fix reran the script, and all twelve calls raised `OtherHistory`. The fix also raised it falsely, when one of three servers had
started on an old backup and the other two started 14 seconds later. The history then stayed, and before the fix that read had waited and succeeded.
