# `connect` said that a cluster with graphs had none

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a restore under the name `payments`, a client without `graph=` was told that the cluster had no graph yet.

**Cause.** The client cannot see the other graphs, and its message assumed that there were none.

**Fix.** It says that no graph is named "default", and points to `shoal graphs`.

**Test.** `test_graph.py` checks the message.

**Cost.** The call still waits for its timeout, since an import may be about to finish.
