# A backup that was copied into the folders kept the history

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A backup's files were copied back into the existing data folders. The history stayed the same, and a saved epoch had other bytes.

**Cause.** A copy was recognized only by the inode and the time of creation of the folder itself.

**Fix.** The catalog's folder holds an empty subfolder that is named after its own inode and time of creation, and is replaced at every start
(replication/src/copies.rs). A backup brings back an old one, whose name no longer fits. A file would not do, since `cp` writes into a file that
exists.

**Test.** crates/replication/tests/files.rs::so_has_a_folder_into_which_a_backup_was_copied, and
python/tests/regressions/test_catalog_files.py::test_a_backup_that_is_copied_into_the_folders_begins_a_new_history. Without the fix the id and the
history stay the same.
`put_back` in python/tests/test_history.py imitated a disk image by this very way of copying, which is now noticed. It now leaves the present mark in
place, so that its tests still meet a rollback that no server can see. Their assertions are unchanged.

**Cost.** One more entry in `catalog/`, which older releases ignore. Still unnoticed when copied in place: a backup made by an older release, and one
without empty folders. A backup of a running server has [its own file](live_backup_copied_in_place_keeps_the_history.md).

**Review.** An independent review killed all servers again and again during their starts, tore their last writes, and moved servers between the two
releases. None of it was taken for a copy. It checked `put_back`: an image would bring back a mark that fits, so leaving the present one imitates it
rightly, and the tests are as strict as before.
But the fault injector's `copy_image` was now noticed too, so the fault tests no longer met a rollback that no server can see. It now keeps the mark.
