# Strangers could get a server killed for memory

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 250 connections of 48 kB, which never took their answers, took more than 1 GB.

**Cause.** A stranger had the same 4,096 streams as a server has. So did the holder of a read token.

**Fix.** A stranger's bytes and requests are limited (`caller/`), and so is the number of strangers, by the server's memory. A token holder's calls and unsent replies count against the budget of its right (`rooms.rs`), and the connection that holds the most is closed when that runs out. A first version counted a call only once a thread had taken it up, and 1,500 connections with a read token still took 1.6 GB. Calls now count from the moment that they are read, and so do the slots that a connection keeps for them.

**Test.** python/tests/regressions/test_security.py::test_answers_that_are_never_taken_hold_little_memory, without a token and with either small right. Before, memory grew by hundreds of megabytes.

**Cost.** Beyond the budget, which is about 2,500 small calls for each gigabyte, calls are refused as unavailable. While 8,192 calls of one right wait for a thread, a connection that has more than 32 is closed, and its writes are then retried by their keys.

**Review.** An independent review sent 20 MiB writes with no token and with a wrong one, and the servers' own calls under odd spellings of their paths, with and without TLS. Each was refused as unauthorized. A gRPC client that idled for 11 s before its first call, one with a header of 7 kB, and the clients and commands of 3343da7 all worked.
