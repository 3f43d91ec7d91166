# A stray file stopped every purge, and the status said nothing

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With a `NOTES.txt` in one server's folder of replicas, every erasure timed out.

**Cause.** Each entry was listed as a folder, and the error was dropped. A replica that had been set aside as `lost-*` held up every purge too, and a manifest that could not be read was taken for an old one.

**Fix.** Files beside the folders are passed over. Folders that are set aside are named in the result, and left. After 15 s the status names whatever holds up a server's purge: a replica, a loan, a folder, stored writes or an error of the disk.

**Test.** `test_erasures.py::test_a_purge_passes_over_stray_files_and_names_folders_that_are_set_aside`. The test after it checks the status.

**Cost.** None.
