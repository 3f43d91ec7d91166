# A frozen trainer filled a server's memory

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A trainer was stopped in the middle of a reply of 12 MB, while a writer kept replacing the same 4 MB of rows. A server with a limit of 600 MiB passed 900.

**Cause.** A call held one view of the replica for a whole piece, also while it waited for its client, and nothing that is replaced is freed while a view is held. The call could wait one more second for each 10 kB that it had sent.

**Fix.** A view serves for one stretch of at most 4,096 nodes, and is dropped rather than wait for the client beyond 250 ms, or for memory at all (`server/src/reads/piece.rs`). The next view is of the same epoch. That also covers a client that reads
very slowly. A transfer whose time is up ends once it has not moved for 10 s, whatever it sent before. In the script the server now holds at most 102 MiB.

**Test.** python/tests/regressions/test_readers.py::test_a_frozen_reader_keeps_no_replaced_rows_in_memory, in which the server reached 658 MiB under a limit of 400. Also `a_client_that_has_stopped_gains_nothing_by_what_it_read_before` in `reads/admission.rs`.

**Cost.** An epoch can now expire in the middle of a piece, as it already could between two pieces. A read of the newest epoch then starts again.

**Review.** An independent review read batches of 100,000 rows from three servers of 300 MiB, over TCP and in shared memory, while a writer replaced every row and servers were paused and squeezed. Each such call takes many views.
None of about a thousand batches, over 90 epochs, mixed two written epochs, and no server died.
