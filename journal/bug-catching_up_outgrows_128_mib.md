# A server of 128 MiB can outgrow it while it catches up

**Status:** fixed

**Found by.** The test suite.

**How it showed.** On a machine whose cores and disk were full, it passed its limit in two runs of the whole suite in a row. `84c61b27` does so too, in two runs of three.

**Cause.** We had blamed buffers, and kept 48 MiB for them. A trace of the budget showed 99 MiB of rows where 24 were allowed. They were unsaved, and so could not be evicted.
Since [all replicas hold the same files](identical-files.md), a replica saves only where the log has an order. On a busy disk its peers' orders were far apart, and one that it proposes itself comes after its whole backlog.
A lack of memory should have stopped it, but a committed part may overdraw 16 MiB, and that was forgiven at every measurement while the graph had no reserve.

**Fix.** A replica that is behind, holds its share of unsaved writes and finds only the buffers' memory free saves alone. It fetches its peers' files later.
With the test's load on a busy machine, the peak was 92, 94 and 96 MiB. Before, it was 132 on the same tmpfs, and 148 on the disk.

**Test.** `a_server_catches_up_with_three_times_its_memory_and_serves_more_rows_than_fit`, unchanged, which may no longer fail.
