# Strangers could get a server killed for memory

**Status:** fixed

**How it showed.** 250 connections of 48 kB, which never took their answers, took more than 1 GB.

**Cause.** A stranger had the same 4,096 streams as a server has. So did the holder of a read token.

**Fix.** A stranger's bytes and requests are limited (`caller/`), and so is the number of strangers, by the server's memory. A token holder's calls and unsent replies count against the budget of its right (`rooms.rs`), and the connection that holds the most is closed when that runs out.

**Test.** python/tests/regressions/test_security.py::test_answers_that_are_never_taken_hold_little_memory, without a token and with one. Before, memory grew by hundreds of megabytes.

**Cost.** Beyond the budget, which is about 2,500 small calls for each gigabyte, calls are refused as unavailable.

**Review.** Not yet reviewed.
