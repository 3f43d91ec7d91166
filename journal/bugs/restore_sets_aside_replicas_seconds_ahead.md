# A restore could not use replicas that were seconds ahead

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The log ended seconds before a burst of writes, and the partition had no usable replica, although the documents allow a minute.

**Cause.** 16 MB of writes cause a checkpoint at once, and a replica had only its latest.

**Fix.** Each replica keeps a checkpoint that is at least a minute old, as hard links (`replicas/earlier.rs`), and reports that one to the catalog, so that the log and the parts after it stay. Undoing epochs inside a replica would have meant rewriting every kind of file.

**Test.** python/tests/regressions/test_restore.py::test_replicas_go_back_to_a_log_that_ends_seconds_before_their_checkpoints, whose graph could not be read before.

**Cost.** Parts, the log of epochs and files that compaction has replaced stay one to two minutes longer. With a shorter retention time that is the bound, and a disk that is short of space keeps nothing extra.

**Review.** An independent review let 65 idle seconds pass between the last write and the disaster, and the partition was again unusable, although the log ended seconds before that write. While a server is away, a checkpoint's age is now counted to the last write (the same test, with `idle_seconds`). On disks of 256 MiB to 1 GiB, with rows rewritten for two minutes and a retention of 10 s, no write was refused. The peak use was up to twice that of the last release, and the parts were gone 30 s after the last write in both. With the default retention, the extra space was given back as the disk ran short.
