# The largest `cache_bytes` crashed the trainer

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With `cache_bytes=2**64 - 1`, a read as of a time ended in a segmentation fault.

**Cause.** The size of the cache's memory wrapped around to a few bytes.

**Fix.** The sum is checked, and the client goes on without a cache, as it does for any size that cannot be mapped.

**Test.** `crates/cache/tests/versions.rs`: `a_size_near_the_largest_number_is_refused_and_does_not_wrap_around`. Without the fix the sum overflows.

**Cost.** None.

**Review.** An independent review tried eight sizes from 0 to 2^64 - 1, each with a read as of a time and with samples of two types of rows. None crashed.
