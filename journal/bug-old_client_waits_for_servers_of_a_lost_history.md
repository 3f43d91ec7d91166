# After a return to a backup of a smaller cluster, an old client is told to try again

**Status:** open

**Found by.** A tester of the operator's tools.

**How it showed.** Three servers were backed up, the cluster grew to six, and it went back to the backup on the three. An old client's reads of a partition that had two
replicas on the retired servers raised `Unavailable` again and again, and not `OtherHistory`. The error's text does say that a server holds another history, and no answer
is wrong.

**Cause.** A client believes that its history is gone only if a majority of a partition's replicas say so, since another cluster may have taken over some addresses.

**Fix.** None has been tried. From where the client stands, three of its six addresses belong to another cluster and the other three are silent.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/old_client_waits_for_servers_of_a_lost_history.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
