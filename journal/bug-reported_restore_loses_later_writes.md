# Servers without a majority followed a restore, and lost the writes that came after it

**Status:** fixed

**How it showed.** One of three servers was restored while the others were paused, and the command reported it. The other two went on and acknowledged ten writes, and were then stopped. When they started
again they heard of the restore before they had a majority, and followed it. The writes were left only under `lost-*`.

**Cause.** A server could not tell writes that came after the restore from those before it, which the command has told the operator to send again.

**Fix.** Each server notes when it last saw a new epoch, in the file `last-write`, and a restore's terms say when it was made and which servers it reached (`server/src/restore/last_write.rs`). Both use the clock that counts
from the machine's start, so only ages are compared. A server rejects a restore that lacks some of its writes, unless they are known to be older, or the restore had reached a majority of the members.

**Test.** python/tests/regressions/test_restore_interrupted.py::test_writes_after_a_reported_restore_are_kept_by_servers_without_a_majority. Without the fix the cluster ends in the restored history.
`test_a_majority_that_stopped_before_a_reported_restore_follows_it` guards the other side.

**Cost.** One small write without a sync, at most five times a second, while graphs are written. After a reboot the age is unknown. So a server that returns with more writes than a restore of a minority had does not
follow it, even if they were older: an unused restore is then given up, and otherwise the operator chooses. The note is made as the server learns of an epoch, so servers that are all killed within moments of their
only later write may lack it.

**Review.** Not yet reviewed.
