# A server of 128 MiB can outgrow it while it catches up

**Status:** open

**Found by.** The test suite.

**How it showed.** On a machine whose cores and disk were full, it passed its limit in two runs of the whole suite in a row. `84c61b27` does so too, in two runs of three.

**Cause.** Not known. Keeping 48 MiB for buffers that nobody reserves did not end it.

**Fix.** None yet.

**Test.** `a_server_catches_up_with_three_times_its_memory_and_serves_more_rows_than_fit`, unchanged, which `make test` allows to fail.
