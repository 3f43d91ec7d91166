# A process of the server's own user can be sent a client's token

**Status:** open

**How it showed.** A server died while its first report was on its way to a new client. A process with the server's user number took the name of its Unix
socket, and was sent the client's token. Before Linux 6.9, a client in another container can be misled at any time after the server's death.

**Cause.** Until its first local connection, a client knows [only the server's user](bug-token_goes_to_an_unchecked_socket.md), and not its process. Such a
process can usually read the server's keys, but those hold only hashes of the clients' tokens.

**Fix.** None has been tried. The server could prove itself on the Unix socket, with a secret that it has sent over TLS, before the client sends its token.

**Test.** `python/tests/known_bugs/3-security/servers_own_user_takes_its_socket.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review found it, and another wrote the script.
