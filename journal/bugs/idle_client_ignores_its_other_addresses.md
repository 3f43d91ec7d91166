# A client that was idle while the cluster grew ignored its other addresses

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** It had been given three addresses, of which one had a server. Once that one was killed or paused, every read and every call with a string failed,
although the other two had taken over.

**Cause.** [The first fix](writer_never_learns_of_new_servers.md) made only writes fall back on those addresses.

**Fix.** Reads do so too (`Cluster::look_beyond`), and the connection for string ids gets the user's addresses if they are more than the map has.

**Test.** `python/tests/regressions/test_repair.py::test_a_client_that_was_idle_falls_back_on_its_other_addresses`.

**Cost.** When all known servers fail, a round of a read spends up to a quarter of its time on the other addresses, if there are any.

**Review.** A tester who had not seen the fix made nine kinds of call on idle clients after their only known server was killed, paused, drained or removed, and all
succeeded within 4 s. Clients that named the servers `localhost` kept their deadlines, and failed over about as fast as others. A client with more addresses than the
cluster has servers waits 1 s at its first string.
