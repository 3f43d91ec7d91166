# A snapshot that claimed a huge length stopped its reader

**Status:** fixed

**Found by.** A fuzzer.

**How it showed.** The fuzzer `catalog` made the decoder of a snapshot panic. Only a holder of the servers' token could send such bytes with the right checksum.

**Cause.** The `imbl` library reserves memory for a map's length before it has read the entries.

**Fix.** The two such maps are decoded through the standard one.

**Test.** `crates/catalog/tests/catalog/graphs.rs::a_snapshot_that_claims_a_huge_length_anywhere_does_not_panic`, which aborts without the fix.

**Cost.** None.

**Review.** An independent review looked at every other use of `imbl` that is decoded. Its vectors and its set also reserve what they are told, but `postcard` gives no length for a sequence that is longer than the bytes that are left, and does
so only for maps. The test tries every place in a snapshot, and so covers those too. It found nothing.
