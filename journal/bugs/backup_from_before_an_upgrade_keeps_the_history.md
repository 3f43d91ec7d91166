# A backup from before an upgrade kept the history when it was synced into the folders

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester copied the folders of the last release, ran this one, wrote, and put the backup back with `rsync -aH --delete`. The history kept its name, and an epoch got a second content.

**Cause.** The backup has no [mark](backup_copied_in_place_keeps_the_history.md), and `--delete` removes the present one. The folder then looked like one that this release was opening for the first time.

**Fix.** The folder `catalog` itself has the mark's count as an extended attribute, which such a copy leaves alone. A folder with the attribute and no mark is a copy (replication/src/copies.rs).

**Test.** crates/replication/tests/files.rs::so_has_one_whose_mark_gave_way_to_a_backup_without_any. Without the fix the id stays the same.

**Cost.** One more call each time the mark is replaced.

**Limits.** It goes unnoticed as before on a file system without extended attributes, or with a tool that removes them. docs/restoring.md says to replace the folders then. A saved `history.mark` is refused in any case.

**What else was considered.** Making the folder anew at the first start of this release needs no attribute. But the last release would take it for a copy, so going back to that release would begin a new history.

**Review.** A tester who had not seen the fix reran the first script, and took clusters of one to seven servers back and forth between this release and the last. The history changed with each copy,
and with no mere change of release. A file system without extended attributes was not tried.
