# PyG's workers handed over stale batches with a false lag

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With `max_lag=3` and two workers, a trainer was busy for 7 s while another client wrote. Its next batch lacked the write, had a `lag` of 0.06 s, and
gave no warning.

**Cause.** The lag was measured in the worker. The check at the hand-over looked only at the epoch.

**Fix.** `python/shoal/_lag.py` keeps the moment up to which a batch has every write, on a clock that all processes of a machine share. At the hand-over the batch gets
its present lag, warns if that is due, and is made again from the newest epoch if it is over `max_lag`. Batches of a snapshot get their true lag too.

**Test.** `python/tests/regressions/test_freshness.py::test_the_lag_counts_the_wait_in_a_workers_queue`.

**Cost.** With `max_lag`, a batch that waited too long is made twice. Loaders whose workers read a snapshot are now wrapped as well.

**Review.** A tester who had not seen the fix paused a trainer on `NodeLoader` and `ZipLoader`, with live graphs and snapshots, and with persistent workers that filter
their own batches. Every lag included the pause, and with `max_lag` every batch was fresh. Setting the lag raised if a transform returned a frozen object with an
`epoch` and a `lag`, which is now left as it is (`test_a_transform_may_return_a_frozen_object_with_a_lag`).
