# Servers that exchanged IP addresses never became ready

**Status:** fixed

**Found by.** Rehearsing the StatefulSet, whose pods get new IP addresses at every start.

**How it showed.** Two servers came back with each other's IP addresses, a few seconds before their names followed. A minute later the cluster was still not ready.

**Cause.** All servers have the same certificate, so a connection to the wrong one works. It is then kept, and the name is not looked up again.

We first guessed that one server could also acknowledge a write in the name of another. It cannot, since each question about a replica names its server.

**Fix.** HTTP/2 already carries the address that the caller dialled. A server refuses a gRPC call that names another server, and closes the connection so that the name is looked up again.

| option | why, or why not |
| --- | --- |
| A certificate for each server | Adding a server would need the authority's key, which is not kept. It does nothing for a cluster without keys. |
| The addressee's id in each message | Questions about replicas have it, and it does not end the connection. |
| **The `:authority` of the call** | Older callers send it too. A proxy between servers must leave it as it is. |

Reads of batches are not checked. They name their partition and epoch, so any server that can answer them answers rightly.

**Test.** `regressions/test_kubernetes.py`. Without the fix the servers do not become ready.

**Cost.** One comparison of strings for each call.

The same rehearsal showed that an empty `SHOAL_ZONE` was taken for a zone's name. It now means no zone.
