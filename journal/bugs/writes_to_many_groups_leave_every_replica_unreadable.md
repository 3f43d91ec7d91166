# Every replica wrote a manifest that it could not read

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After ten minutes of writes to 1,000 groups, the partition stayed down for good.

**Cause.** A manifest of over 65,536 files or 16 MiB was refused on reading, and not on writing. [Files piled up](../many-tables.md) until they passed the first.

**Fix.** The limit on files only kept their sizes from overflowing, so the sum is now checked instead. The limit on bytes is 512 MiB. Replicas that are in this state therefore open. `Manifest::draft` decodes what it is about to write, and refuses what would not be read.

**Test.** `a_manifest_of_very_many_files_is_read`, `a_manifest_that_could_not_be_read_is_not_written` and `files_that_have_piled_up_are_joined_without_a_write` in `crates/graph/tests/graph/many_groups.rs`.

**Cost.** Each save decodes its manifest once.
