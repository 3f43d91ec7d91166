# A server kept the batches that its clients had dropped

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Short tasks on a server's host each read one batch and dropped it. The server held 2 GiB of their memory within seconds, under a limit of 512 MiB.

**Cause.** A server keeps a client's array mapped for 10 s, since mapping it afresh is slow. It could not tell whether the client still had the array.

**Fix.** The client holds a POSIX lock on the array's file, which ends when it frees the array or dies. The server unmaps the arrays that have no lock five times a second, and before it maps a new one. So a mapping costs no memory
that a client does not hold anyway. A limit in bytes was rejected, because the live arrays of eight trainers can pass any limit that is safe.

**Test.** python/tests/regressions/test_readers.py::test_a_server_keeps_no_batch_that_its_client_has_dropped, in which the server held 20 MiB more after each read. The next test there checks that a live client's arrays stay mapped.

**Cost.** A mapped array keeps a descriptor open, and at most a thirty-second of the descriptors go to that. A client of an earlier release takes no lock, so its arrays are mapped again several times a second, which is slower.

**Review.** An independent review read the change, and ran nothing new. A lock that ends too early only makes the server map the array again: a call keeps its own mapping, so no row is lost or misplaced.
A client that holds the lock on an array that it no longer uses keeps it mapped for ten seconds at most.
