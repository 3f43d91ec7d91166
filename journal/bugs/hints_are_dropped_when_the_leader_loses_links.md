# Hints were dropped while the catalog's leader could not reach a partition's servers

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** The leader lost its links to three servers, which answered everyone else. All writes succeeded, but 110 of 1,000 new nodes were not stored beside their
hints.

**Cause.** A gateway did not ask about a hint if the leader called all the servers for it silent.

**Fix.** It asks them too, for a quarter of a second. If the gateway cannot reach them either, the hint is still given up.

**Test.** `test_one_faulty_server.py::test_a_hint_is_followed_although_the_leader_does_not_hear_its_servers`.

**Cost.** While all three servers of a partition are down, a write with a hint that only they could look up takes up to half a second longer.

**Review.** A tester who had not seen the fix reran the case, in which 117 of 1,000 nodes went astray before the fix and none after it. With a partition's three servers
paused or killed, writes with a hint for it took about 0.2 s longer. The same writes failed as before, also with a timeout of 0.3 s.
