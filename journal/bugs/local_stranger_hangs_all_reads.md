# A passed descriptor blocked every read thread

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A local user without a token passed sockets with `SO_LINGER` and unsent data, and reads stopped.

**Cause.** The read threads closed whatever was passed. They also did so implicitly, by discarding extra descriptors or by closing a Unix socket in which some were waiting.

**Fix.** A read of a Unix socket peeks first, and takes bytes only if they come with at most one piece of shared memory. Anything else ends the connection, which is closed on threads that do nothing else (`reads/socket.rs`). While 64 closes are stuck, the Unix socket is withdrawn and clients use TCP. It opens again by itself.

**Test.** python/tests/regressions/test_security.py::test_sockets_that_never_close_hold_up_no_reads, with and without a token. Before, the trainer's read timed out.

**Cost.** One more system call for each read of a Unix socket. A local user can push that host's trainers to TCP.

**Review.** An independent review found that reads go on, but that arrays which trainers had freed waited for the same threads as the stranger's sockets. So a stranger could make them stay mapped, each with its memory and a descriptor, for as long as it liked. They now have threads of their own (python/tests/regressions/test_security.py::test_sockets_that_never_close_keep_no_arrays_mapped).
