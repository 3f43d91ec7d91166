# Every neighbor of a very large hub cannot be read while memory is full

**Status:** open

**How it showed.** Five servers of 520 MiB were written to until their memory was full. 39 reads of all the neighbors of a hub with an estimated three to four million raised `InvalidArgument` ("no replica has the memory"), and the same read
worked before and after. No other read got a false error, and nothing was lost.

**Cause.** One node's sample is made whole, and is promised 32 bytes a neighbor, rounded up to a power of two or to a quarter of the limit. That promise must leave half of the reserve, and a full server has only the reserve.
`reads/admission.rs` then gives the same refusal as for a sample that could never fit, so the error is final although the shortage may pass.

**Fix.** None has been tried. Charging less, or letting reads take the whole reserve, would eat the margin that keeps servers alive. The cure is to send one node's neighbors in pieces. Until then the error should be `Unavailable`, which needs a new kind of refusal.

**Test.** `python/tests/known_bugs/4-memory-and-disk/hub_is_unreadable_while_memory_is_full.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
