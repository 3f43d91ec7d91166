# A restore could not use replicas that were seconds ahead

**Status:** fixed

**How it showed.** The log ended seconds before a burst of writes, and the partition had no usable replica, although the documents allow a minute.

**Cause.** 16 MB of writes cause a checkpoint at once, and a replica had only its latest.

**Fix.** Each replica keeps a checkpoint that is at least a minute old, as hard links (`replicas/earlier.rs`), and reports that one to the catalog, so that the log and the parts after it stay. Undoing epochs inside a replica would have meant rewriting every kind of file.

**Test.** python/tests/regressions/test_restore.py::test_replicas_go_back_to_a_log_that_ends_seconds_before_their_checkpoints, whose graph could not be read before.

**Cost.** Parts, the log of epochs and files that compaction has replaced stay one to two minutes longer. With a shorter retention time that is the bound, and a disk that is short of space keeps nothing extra.

**Review.** Not yet reviewed.
