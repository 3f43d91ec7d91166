# A process of the server's own user could be sent a client's token

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** A server died while its first report was on its way to a new client. A process with the server's user number took the name of its Unix
socket, and was sent the client's token. Before Linux 6.9, a client in another container could be misled at any time after the server's death.

**Cause.** Until its first local connection, a client knows [only the server's user](token_goes_to_an_unchecked_socket.md), and not its process. Such a
process can usually read the server's keys, but those hold only hashes of the clients' tokens.

**Fix.** A client no longer sends its token to any Unix socket. With the socket's name, the server's report carries a random *pass*, which gives the right to
read through that one socket while it is open. Whoever takes the name later learns a pass that is worth nothing.

**Test.** `python/tests/regressions/test_security.py::test_no_token_goes_to_the_name_of_a_server_that_dies_as_it_names_it`, where the impostor hears the admin
token without the fix. `a_reader_on_the_same_host_needs_the_same_token` in `crates/cli/tests/security/rights.rs` shows that a pass is refused over the network.

**Cost.** A report is about 20 bytes longer, in a last field that older clients ignore. Those still send their token. A process of the server's own user could
still answer in its place, as it could also change the server's files.

**Review.** An independent review kept a client of 3343da7 and a new one reading with keys, from six threads each, while their server was killed and replaced by either release.
Every read was right. It read who is told a pass and where one is accepted, and found no fault. The new offsets in the test of `urgency.rs` are right: an absent pass
takes one byte, so the test cuts a report at the same fields as before.
