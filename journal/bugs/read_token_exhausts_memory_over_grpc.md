# A read token could exhaust memory over gRPC

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Calls of `Resolve` with 200 MB each, or of `Status` with a name of 4 MB, got a server killed.

**Cause.** Limits on messages were set for whole services, by their largest method, and nothing counted calls.

**Fix.** `routes/table.rs` lists every route with its right and size. Most have at most 4 KiB, and count against the budget of the caller's right. `Status` does not quote a name that is too long.

**Test.** python/tests/regressions/test_security.py::test_large_messages_for_small_calls_take_little_memory, where the large calls used to succeed, and test_every_route_keeps_to_its_right_and_size.

**Cost.** A larger request is an invalid argument.

**Review.** An independent review sent floods of pings, resets, open streams, empty frames, one-byte frames and calls with a timeout of a few milliseconds. It found two holes, which are closed and have tests in python/tests/regressions/test_security.py. A read token that gave up on `/metrics` again and again took all 512 threads for blocking work. And a write token took 750 MiB with 100 connections whose bodies came in frames of one byte, so writers are now read 16 KiB at a time. Bodies of writes that wait for memory were not tried.
