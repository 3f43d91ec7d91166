# A suspended server understated its lag

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After its machine had slept for twelve seconds, a server reported a lag of 0.01 s for an epoch that lacked a write.

**Cause.** Lags were measured on the monotonic clock, which stands still in a suspension.

**Fix.** `protocol/src/suspension.rs` tells how long the machine has been suspended. The moments from which servers measure lags include it
(`server/src/catalog/moment.rs`), and so does the lag of a batch that waits in a trainer. A hypervisor that hides a pause from every clock of its guest remains
beyond any program in that guest.

**Test.** `python/tests/regressions/test_freshness.py`: `test_a_server_counts_the_time_that_it_was_suspended` and
`test_a_loader_counts_the_time_that_its_machine_was_suspended`. Without the fix the lag is too small.

**Cost.** Two more readings of a clock for each lag.

**Review.** An independent review played the script, ran both tests, and read the change to each moment from which a lag is measured. It found no fault. It could not suspend a real machine.
