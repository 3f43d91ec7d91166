# A follower is more than ten seconds behind on starved cores

**Status:** open

**Found by.** The benchmark.

**How it showed.** `benchmarks/backups/loss.py` found the backup 14.5 and 28.9 s behind beside a working store, on a machine with a load of 100 to 220. On quiet cores it was at most 5.2 s.

**Cause.** A write is acknowledged before it is in the store, so whatever starves the follower, the servers or the store makes the backup older.

**Fix.** None. Repeated uploads were cut, and the same seed missed again. The follower now warns after ten seconds without progress, and the alert fires at a minute. A bound that always holds would need acknowledgements to wait for the store, which would stop writes whenever that is down.

**Test.** `test_backup_lag.py`: `test_a_follower_without_cpu_is_at_most_ten_seconds_behind`, which is expected to fail. `benchmarks/backups/loss.py` has not yet passed to its end at full load on a quiet one.

**Cost.** None.
