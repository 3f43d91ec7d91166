# Large gRPC replies closed other callers' connections

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Twelve callers each had one reply of 31 MiB in flight, and many lost their connection in the middle of it.

**Cause.** A reply was counted only once it was made. Any next call then closed the connection that held the most.

**Fix.** A call whose reply may exceed 512 KiB reserves room before it samples, and waits for that (`server/src/rooms/replies.rs`). Connections take turns. Only one that has taken nothing of its large replies for two seconds is closed, and only while a call waits.

**Test.** `regressions/test_overload.py::test_large_replies_wait_for_room_and_close_no_connection`, which fails at e7b97da6, and a unit test of the reader that stops.

**Cost.** Large replies have up to 5.5% of the memory to themselves for each right, and at most 448 MiB.
