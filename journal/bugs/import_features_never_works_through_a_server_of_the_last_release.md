# `import_features` never worked through a server of 239b0ff6

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It sent its first write again for all of its patience, and then blamed the servers.

**Cause.** It waits for the count of superseded rows, and such a server leaves out a count of 0.

**Fix.** While the cluster has no level, a reply without this release's field `removals` and without a count has the count 0.

**Test.** `test_old_programs.py`, with the real servers.

**Cost.** In such a cluster, a server of e7b97da6 that cannot tell the count is taken to say 0, as the clients of 239b0ff6 take it.
