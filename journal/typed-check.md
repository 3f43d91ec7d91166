# Checking types and groups

**Problem.** Types and groups touched the gateway, the replicas and the whole read path, and the oracle knew only plain graphs. Their own tests were a few scripts without faults.

**Decision.** A third oracle, `oracle::typed`, with times or without. `shoal check --typed` keeps the load, the record and the judge, and names a node by one number that holds its type and its id.
`shoal bench --typed` and the tests of uniformity use the same oracle, through `tools/bridge`. The simulation of random options has a typed model of its own.

**Result.** The first runs found three bugs, none of which the scripts had met.

| bug | how it showed | fix |
| --- | --- | --- |
| A committed write was refused when it was sent again after its group had been dropped. | On the first run. After a loss of power, a writer in doubt believed the refusal: 862 violations on seed 1 with times. | e91b258d: the digest of a write has the names of its groups, and the key is looked up first. |
| A node that was created with a row of an added group read as zeros in its first row step, and as that row in an imported group. | Seed 4 with times, whose row step is 100: "a row that is not the one at its time". | The row that creates a node is its first in every group. |
| A dropped group was answered, with no rows, if the batch had no node of its type. No server had been asked about it. | "Is the batch of epoch 96", at the epoch of the drop, on three of six seeds. | The client checks the schema that the replies have brought. |

After those fixes the same six seeds, with 24 faults, gave 22,684 reads and 10,505 writes, and no wrong answer or lost write. They did break "service goes on": 14 reads of three hops missed their 3 s deadline.
The machine's load was about 300 on 32 cores, and those that the reports list fell within the same eight seconds on four separate clusters. So overload is the likely cause, and it is not proved.
Three more runs, with 11 faults that included traps and restores, kept every promise.
A typed read has more rounds than a plain one: one for each group, and at least two in each hop for a relation without times that is read as of a time.

## Options

| option | |
| --- | --- |
| A typed record, with a load and a judge of its own | Reasoned about. The writers' retries, the order of writes and the service that is owed would all be written twice. |
| One number for a type and an id, with the relation and the groups computed from the write's version | Chosen. The record gains only the changes to a group. Every type has the same ids, so a table that is keyed by id alone gives wrong answers. |
| Generalizing the two existing oracles | Reasoned about. They are tuned to check graph L, and the typed one need not be. |
| Learning the epochs of a group only from acknowledgements | A change that fails may have been made, and has no key to send again. So the epochs come from the last schema, and every acknowledged change must be among them. |

## Wrong guesses

- The oracle first took the final entries of a relation without times for `temporal_strategy="last"`: 26 violations in 1,006 reads. The service draws uniformly there, and no document said so. docs/draw.md now does.
- The simulation first demanded a final answer to every write, and 8 seeds of 100 failed. A gateway that has not yet heard of a change to a group answers `Unavailable`, and asks for the write again.
  The test now sends it once more, after that error alone. The gateway could instead check the write again by itself, which would spare a gRPC writer the retry.
- The typed draw was not documented when the oracle was begun. Its author read how the client salts a seed, orders relations and refuses expired times, so in those three the oracle is less independent than elsewhere.

## Not covered

`shoal check --typed` has no string ids, `create_missing`, `--drop-idle` or `import_features`. The simulation covers the middle two, but no feeds or sequences with types.
