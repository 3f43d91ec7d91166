# A write of empty sections got a server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One gRPC `Write` of 12 MiB, or 12 kB with gzip, had four million empty entries in `edges`. A server of 1 GiB was killed before it could refuse it.

**Cause.** A write was promised three times its length. But an entry of 3 bytes is decoded into a struct of several hundred, and strings and varints grow too.

**Fix.** `budget/decoding.rs` follows the tags and lengths as the bytes arrive. The decoder gets the last piece only once the growth has been promised, and a write that would grow by over 512 MiB is refused.
A limit on the number of sections would not have been enough, since a legal write of 768 KiB can still decode to 100 MB.

**Test.** `python/tests/regressions/test_uneven_memory.py`: `test_a_write_is_refused_before_its_empty_entries_are_decoded`, and the unit tests of that file.

**Cost.** A few steps for each field of a write. Packed numbers and rows are passed over whole. A write with protobuf's obsolete groups is refused.
