# A restore deleted a log that could not be read

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A server that could not open its log said that it had none, and then deleted it.

**Cause.** The answer had no way to say "I could not tell".

**Fix.** `Group::saved_log` fails until the disk has been read. A server that answers and cannot tell, about its log or its replicas, stops the restore and is named.

**Test.** python/tests/regressions/test_restore.py::test_a_log_that_cannot_be_read_stops_the_restore. Before, that server was never named.

**Cost.** Such a server must be mended or stopped before a restore.

**Review.** An independent review failed the reads of the longest log, and the opening of its `snapshot`, `end` and `seal`. Each time the restore named that server. Either it changed nothing and a
second one kept every write, or it went on without the server, which later kept its log under `lost-*`. The second is what happens to a server that cannot read enough to listen.
