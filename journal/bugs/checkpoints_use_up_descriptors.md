# Checkpoints of many partitions used up a server's file descriptors

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With 200 partitions and a limit of 1,024 open files, writes failed after half a minute. The server could not compact or accept a connection, and a restart did not help.

**Cause.** A replica kept every file of rows open, and each checkpoint added one. Joining those files needs a descriptor too.

**Fix.** All files of rows together keep at most an eighth of the process's descriptors (`graph/src/rows/descriptor.rs`). Any other is opened for each read. One that compaction
is about to delete is opened for good first, so that its readers can go on.

**Test.** `python/tests/regressions/test_storage.py::test_more_files_of_rows_than_descriptors_stop_no_checkpoint`. Without the fix the server logs "Too many open files", and the test waits in vain.

**Cost.** None under that share, which is 65,536 files with the usual hard limit. Beyond it, a row that is not in memory costs an `open` more, and is read without direct I/O and without overlap. If that `open`
fails, the replica counts as damaged, and is opened again from its own files. A read that is under way on such a file fails if a repair replaces the whole folder, and is sent to another replica.

**Review.** An independent review read the code for a file that is deleted or renamed under a reader, and found no wrong answer, since each row's checksum covers its file's name. It found a sibling:
every file of stored parts stayed open too, and a graph has up to 120 while a server is down. With that many and a limit of 128, a server never started. Those files now use the same share
(`test_more_files_of_parts_than_descriptors_are_all_read`). Beyond the share, a restore's look at a running server can fail if a file of parts is deleted meanwhile, and must then be run again.
