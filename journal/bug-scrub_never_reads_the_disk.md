# The scrub checked the page cache and not the disk

**Status:** fixed

**How it showed.** A bit flipped on the disk under a cached file of rows, and two rounds of the scrub passed.

**Cause.** The scrub made ordinary reads.

**Fix.** `FileEntry::verify_on_disk` drops a file from the page cache before it reads it, and so does reading a manifest. The scrub uses it, and so does a
repair that chooses which files to link. Otherwise the repair would have linked the damaged file again.

**Test.** `python/tests/regressions/test_storage.py::test_the_scrub_finds_and_mends_damage_that_the_page_cache_hides`, on a loop device. Without the fix the
damage is never found.

**Cost.** The scrub now really reads up to 8 MiB a second from the disk, and rows that were only in the page cache are read from the disk once more after each
round.

**Review.** Not yet reviewed.
