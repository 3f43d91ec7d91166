# A passing disk error at a start ended the server

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** While each kind of call on the data folder was failed in turn. If opening, reading or syncing the folder or its `identity` failed for a moment,
the server exited and advised choosing another folder. If a stat of `catalog/` failed, it exited with "File exists". The later steps of a start wait for the disk.

**Cause.** The first steps were not retried, and `create_dir_all` takes a failed stat for "this is not a folder".

**Fix.** `open_folder` in `server/src/life.rs` waits like the later steps, and a folder is created only if a stat says that it is not there.

**Test.** `python/tests/regressions/test_storage.py::test_servers_that_start_on_failing_disks_wait_for_them`. Without the fix the servers exit.

**Cost.** A server whose data folder gives I/O errors, or has no room to be created, now waits and logs that, where it used to exit.

**Review.** An independent review found one read that was missed: an error on the file `version` passed for a folder without one, so a folder of an unknown
format could be opened. That now waits too (`folder.rs::a_version_that_cannot_be_read_is_not_taken_for_none`). The simulated server's start retries only after
EIO, as a real one does, and still panics at any other error.
