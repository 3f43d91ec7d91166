# A client sent its token to any local socket of the right name

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A process on the client's host listened under the name of a distant server's Unix socket, and was sent an admin token.

**Cause.** The client compared only the listener's user number, which means nothing on another host.

**Fix.** Half of the socket's name is now a hash of the server's running kernel and its network and user namespaces. The client gets the name over TLS, and connects only if the hash is that of its own host. Later connections must reach the same process, so nobody can take a dead server's name. TLS on the socket itself was not chosen, since an impostor could relay the handshake.

**Test.** python/tests/regressions/test_security.py::test_no_token_goes_to_a_socket_with_the_name_of_a_distant_server and test_no_token_goes_to_a_socket_with_the_name_of_a_dead_server. Before, the impostor heard the token in both.

**Cost.** No format changes. A new client reads a server of the previous release over TCP, even on its host. Old clients keep the bug until they are upgraded. Virtual machines that were cloned from one running image share a boot id, and are taken for one host.

**Review.** An independent review found two ways in which a process with the server's user number could still take a dead server's name. To a client in a container, all processes outside it have the id 0, and the impostor heard the token. The client now tells them apart by a pidfd (python/tests/regressions/test_security.py::test_no_token_goes_from_a_container_to_the_name_of_a_dead_server). And a client forgot a name that had failed, so a late report made it trust that name anew. It now remembers it (crates/client/src/net/pool.rs::a_late_report_does_not_bring_back_a_name_that_its_server_gave_up). Only the user number is checked in two cases that remain: a client in another container on Linux before 6.9, and a server that dies between its first report and the client's first connection. [No token is sent in those either now](servers_own_user_takes_its_socket.md).
