# A second backup hid that the follower had died

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A nightly backup to another place replaced the dead follower's age, so the alert never fired.

**Cause.** The catalog kept one backup for each graph.

**Fix.** It keeps one for each of up to eight stores, and the metric and the alert have the label `store`. A store counts as followed for a week after its follower was last heard of, even if a plain backup is made there. `ShoalNoBackup` fires for a graph without any.

**Test.** `regressions/test_backup_status.py`: `test_each_store_has_its_own_age`.

**Cost.** Format level 3. The alert for a follower that was stopped on purpose must be silenced for a week.
