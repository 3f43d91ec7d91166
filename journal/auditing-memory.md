# Noticing a wrong price

## The problem

Each path of a server works out what it will allocate, and reserves that. About fifty bugs have been a price that was wrong or missing. Nothing noticed one unless memory was full at that
moment, and then the kernel killed all replicas together.

## In tests: the audit

With `SHOAL_AUDIT_MEMORY` set, a server counts what each thread allocates, and stops if a job takes more than was reserved (`server/src/budget/audit.rs`). It covers every job on the disk's threads,
the tasks that take writes and answer reads, and gRPC's samplers. `test_audited_memory.py` and `make pressure` set it. `shoal check` and the simulation heed it too.

| option | why not |
| --- | --- |
| Give each job its own promise, and compare the two | It is exact, but every promise would have to be passed through code that does not need it. A job may now take whatever is promised to anybody, so the audit is exact only while one large thing is under way. The tests do one at a time. |
| Count a thread's page faults | That would see every kind of memory, but no frees, and huge pages hide its size. |
| Watch the whole process | It cannot say whose growth it was. |

Tables that grow page by page are not counted. `graph/tests/prices.rs` holds those to what the kernel counts. Nor are the tasks that pass messages between servers.

A job may take 32 MiB, and a quarter more than its reservation, since arrays have capacity that they never use. Splitting a write of 64 MiB was over by up to a fifth.

It found two wrong prices, both of which are fixed:

- [Opening a replica](bugs/opening_a_replica_takes_more_than_its_claim.md) took 153 MiB under a claim of 92.
- A checkpoint took 1.7 to 1.8 times what was unsaved, and rows had left room for one copy.

Three jobs stayed under the allowance in these runs, but grow with the data: counting a copied replica's versions (25 MiB), and pricing and applying removals on a hub (12 and 9 MiB).

The first version raised false alarms. A task asks for its promise on another thread, and if that answers at once, the promise is made after the task's stretch began. `Budget::promise_for` now grants it to the caller too.

### Removing a reservation

Eleven reservations were set to zero in turn, in a build that logged each job's excess in place of stopping. The logs of `test_audited_memory.py` were then judged by the rule above.

| reservation | the job took, and had reserved, in MiB |
| --- | --- |
| a write at its gateway | 250 of 0 |
| applying a part | 366 of 61 |
| what falls due | 58 of 0 |
| opening a replica | 153 of 0 |
| reading a write | 64 of 0 |
| decoding its sections | 92 of 2, which a false alarm also gave in that build |
| loading a history | 133 of 0 |
| a large draw | 68 of 2 |
| storing a part | **not noticed** by the one test of `test_budget.py` that was tried |
| a merge | **not noticed**, since the test's was too small |
| sending parts to a peer | **not noticed**, since that task is not counted |

## In service: a wrong price costs time

The thread that watched for other programs now also reacts to the server's own growth (`budget/rivals.rs`). Each time that a further eighth of the reserve goes while under half is left, it measures and evicts at once.
The measurement stops all loading, has writes refused by what is really free, and makes each read count for more of the reads' share, down to four at a time.

That gives a wrong price up to half of the reserve in ten milliseconds. It does not save a server from one allocation that is larger than what it can evict. Failing such an allocation was rejected, since Rust would then stop the process as surely as the kernel does.
