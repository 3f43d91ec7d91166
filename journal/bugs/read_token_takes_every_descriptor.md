# A read token could take every file descriptor

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Connections for `/metrics` used up the servers' descriptors, and writes failed.

**Cause.** An HTTP connection that had shown a token was counted nowhere.

**Fix.** Read tokens and write tokens each have a share of the descriptors (`rooms.rs`). When it is full, the quietest connection is asked to leave, and is closed two seconds later.

**Test.** python/tests/regressions/test_security.py::test_a_token_cannot_take_every_descriptor, for both rights. Before, all 300 connections stayed open.

**Cost.** A server keeps HTTP connections for read tokens up to 1/16 of its descriptors, and for write tokens up to 1/8. Its memory limits each to between 256 and 4,096. Others reconnect.

**Review.** An independent review found another way on the server's own host. A connection to the Unix socket keeps an array that no call has taken, which was counted nowhere, so readers could hold seven eighths of the descriptors. Such a connection now counts as two, and a server keeps half as many of them (python/tests/regressions/test_security.py::test_arrays_that_no_call_takes_count_as_descriptors_of_readers).
