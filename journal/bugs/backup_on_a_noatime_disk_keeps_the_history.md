# A backup on a `noatime` disk kept the history

**Status:** fixed, unless the servers are killed

**Found by.** An independent review.

**How it showed.** Running servers were copied, took a write, and were stopped within a minute. The copies then passed for a restart.

**Cause.** The mark is renewed when its time of access changes, or after 60 s, and was not at a stop.

**Fix.** It is renewed at a stop too.

Servers that are killed within that minute, and get such a copy back without their folders being emptied, still do not notice. Renewing each second was rejected, since `cp` then fails on a subfolder that has vanished. Comparing the log's two times was rejected, since `chown` would begin a new history.

**Test.** `regressions/test_backups_copied_back.py`.

**Cost.** None.
