# A server of 128 MiB could outgrow it while it caught up

**Status:** fixed

**Found by.** The test suite.

**How it showed.** On a machine whose cores and disk were full, it passed its limit in most runs, and once held 191 MiB.

**Cause.** There were two. A replica saves where the log orders it to, and while it is behind it cannot ask for more. Its peers had ample memory and were slow, so their orders were 16 MiB or more apart, for each of three partitions.
Each replica also fetched over 4 MiB at a time, which lay in several buffers that no promise covered, and came twice if a slow peer was hedged.

**Fix.** A replica that is behind its next order saves alone once half of the rows' reserve is gone. It fetches a sixth of what it may leave unsaved, or one part.

**What failed.** Keeping 48 MiB for buffers did not end it. With only the smaller fetches, one run still took 132 MiB.

**Test.** `a_server_catches_up_with_three_times_its_memory_and_serves_more_rows_than_fit`, unchanged, which may no longer fail.

**Cost.** A replica that has saved alone later copies a peer's files. A server with many replicas catches up in more calls. A peer of an earlier release still sends 4 MiB.
