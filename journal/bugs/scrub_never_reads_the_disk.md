# The scrub checked the page cache and not the disk

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A bit flipped on the disk under a cached file of rows, and two rounds of the scrub passed.

**Cause.** The scrub made ordinary reads.

**Fix.** `FileEntry::verify_on_disk` drops a file from the page cache before it reads it, and so does reading a manifest. The scrub uses it, and so does a
repair that chooses which files to link. Otherwise the repair would have linked the damaged file again.

**Test.** `python/tests/regressions/test_storage.py::test_the_scrub_finds_and_mends_damage_that_the_page_cache_hides`, on a loop device. Without the fix the
damage is never found.

**Cost.** The scrub now really reads up to 8 MiB a second from the disk, and rows that were only in the page cache are read from the disk once more after each
round.

**Review.** An independent review played the script again, and checked that no file of a replica is mapped, which would keep it in the cache. It found that a
file whose open always gave EIO was never replaced, and ended each round before the files after it. That now counts as damage, like a failed read
(`repairs.rs::the_scrub_replaces_a_file_that_can_no_longer_be_opened`).
