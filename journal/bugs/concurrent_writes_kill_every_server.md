# A parallel backfill killed every server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 32 clients each sent 59 MiB at once to servers of 1 GB.

**Cause.** gRPC gathered every body before the gateway decided whether to admit it. So did the lines between servers.

**Fix.** A message is charged by the length in its head (`replicas/intake.rs`). One that gets no room is thrown away as it arrives, and its sender is told that the server is overloaded. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_crowd_of_writers_is_held_back[large]`. Without the fix the servers pass their limit.

**Cost.** A sender that stops for ten seconds in the middle of a message must send it again.

**Review.** An independent review sent 300 writes of 10 MiB at once over 150 connections to a server in a control group of 500 MiB, also while it was paused. It peaked at 241 MiB, so HTTP/2's buffers did no harm there.
