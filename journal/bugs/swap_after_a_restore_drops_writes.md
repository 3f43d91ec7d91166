# A swap after a restore that went back lost a write

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A renewal had imported its copy. A restore then took the graph in service back to before the exported epoch. A later write got a number that the copy
was thought to hold, so the swap and the drop succeeded, and that write was in no graph.

**Cause.** Only the importer compared histories, which covers an import after a restore, and not one before it.

**Fix.** A restore now changes what the catalog knows of copies (`Renewals::note_restore`). One that has yet to be swapped counts as lacking every write without a
bookmark, as renewal.md always said. Of a graph that has been swapped, no other holds more than that graph still has.

**Test.** `crates/catalog/tests/catalog/graphs.rs::a_copy_is_not_taken_to_have_the_epochs_that_a_restore_gives_out_again`.

**Cost.** After any restore, a renewal that was under way must begin again or be forced, if the graph has ever taken a write without a bookmark.

**Review.** A tester who had not seen the fix reran the case, which lost the write before the fix and is now refused, also when the import is run again. A fresh renewal
after the restore needs no force. The write is still lost if the copy came as data frames without `bookmarks=`, because a restore that goes back takes the export's pin
out of the log.

That last case [has since been fixed](restore_forgets_an_export.md).
