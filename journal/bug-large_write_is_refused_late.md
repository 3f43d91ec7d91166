# Large writes to full servers are refused late

**Status:** open

**How it showed.** [memory.md](../docs/memory.md#when-it-is-full) promises a refusal after about two seconds. In an independent audit, small writes got it in
2.0 to 2.2 s, and writes of 55 MB in 3.8 to 4.6 s of their 5. With a timeout of 30 s and four writers on a busy machine, they took 10 to 15 s. The error is
true, and nothing is written.

**Cause.** By reading: such writes [wait for a turn](bug-large_writes_stay_in_doubt.md) before any replica is asked for room, and the client [tries three
gateways](bug-one_full_gateway_refuses_for_all.md), at each of which the write waits again.

**Fix.** None has been tried.

**Test.** `python/tests/known_bugs/4-memory-and-disk/large_write_is_refused_late.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
