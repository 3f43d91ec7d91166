# The connection for string ids did not learn of new servers

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A cluster grew from one server to three under a loader. When the first was killed the loader went on, but every call with a string failed. A pickled
client could not connect either.

**Cause.** The hidden connection has a map of its own, which only its own reads refreshed. A pickle had only the addresses that were given to `connect`.

**Fix.** Before a look-up, that connection asks the graph's servers for its map if the graph's map has changed. A pickle also has the servers that the client knows, if
they are more than were given.

**Test.** `python/tests/regressions/test_repair.py::test_string_ids_and_copies_of_a_client_learn_of_new_servers`.

**Cost.** One request after each change of servers or replicas.

**Review.** A tester who had not seen the fix grew a cluster under clients that wrote old and new strings, and then killed or paused the first server. Busy clients and
pickled copies went on. A client that was idle during the growth still failed, although it had been given all addresses.
That is [fixed](idle_client_ignores_its_other_addresses.md).
