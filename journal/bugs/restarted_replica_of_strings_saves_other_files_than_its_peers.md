# A restarted replica of strings saved other files than its peers

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A string was erased and created again between checkpoints while a server caught up. Its checkpoint lacked the entry, and it was replaced by a copy.

**Cause.** The archive kept one unsaved entry for each key, so a later one replaced one that a pending checkpoint had yet to write.

**Fix.** It keeps them by key and epoch.

**Test.** `a_checkpoint_that_is_taken_late_has_the_entry_of_its_own_epoch` in `graph/tests/graph/archive.rs`.

**Cost.** None.
