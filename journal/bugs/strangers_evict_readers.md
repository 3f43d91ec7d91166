# Strangers took the places of readers

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With 420 strangers connected, a server closed connections that had shown their token.

**Cause.** A connection counted as a reader from its first byte.

**Fix.** It counts as one only after its greeting. Strangers have their own share of descriptors, and when that is full the oldest leaves after half a second.

**Test.** python/tests/regressions/test_security.py::test_strangers_do_not_take_the_places_of_readers. Before, the reader's connection was closed.

**Cost.** Connections for batches get 7/16 of the descriptors instead of half, and at most one for each 512 KiB of memory, or 1,024 if that is more.

**Review.** An independent review held 300 connections to each of three servers with 512 descriptors, stopped at six points of a greeting or a handshake, during a flood of requests. No reader's connection was closed, and trainers over TCP and over shared memory had no failed call.
