# Calls failed after a firewall had forgotten idle connections

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Three reads in a row took their whole timeout, with every server well and accepting new connections.

**Cause.** A late call keeps its server out of the round, which never dialed it again. Writes had the same fault with their gRPC connections.

**Fix.** If nothing at all comes on a reused connection within a second, or a third of the time, the read closes the connections that have been idle as long,
and sends the call again on a new one. A write or a pin that has met one silent server sends its further copies on new connections.

**Test.** `python/tests/regressions/test_one_faulty_server.py::test_every_call_succeeds_after_a_firewall_has_forgotten_idle_connections`, which fails at
3343da7.

**Cost.** The first call after such a fault takes about a second. A call to a server that is silent for a second is sent to it twice. In a cluster of one
server, one write can still end in doubt, since there is no other server to send it to.

**Review.** An independent review ran the original script again, and the test with TLS and five servers. It found a new bug: an answer that took over a second,
or a third of the time, was thrown away with its connection, and the read failed if there was no time to dial again. The call now stays on both connections, and
goes on with the first that answers (`test_a_late_answer_on_an_old_connection_is_taken`).
