# PyG's workers hand over batches from before the trainer's own write
**Status:** fixed

**How it showed.** In a loop over PyG's `NodeLoader` with workers, a trainer wrote a row through the same `graph` and read it. The next batches were from the epoch before.

**Cause.** The workers had made those batches already. They are other processes, and never learn what the trainer's client has seen, nor does it learn what they have.

**Fix.** Each batch is checked as it is handed over (`python/shoal/torch/_hand_over.py`). If it is older than what `graph` has seen, or failed on an unknown node, it is made again in the trainer's process,
at the oldest epoch that will do. Otherwise its epoch counts as seen. PyG runs none of Shoal's code at that moment, so importing `shoal.torch` wraps `_get_iterator` of `NodeLoader` and `LinkLoader`, which is what PyG itself
overrides to filter in the main process. Other samplers, snapshots and loaders without workers take the plain path. A floor in shared memory would miss the batches that are made already, and a check at unpickling
comes too early for a batch that arrives out of turn.

**Test.** `python/tests/regressions/test_freshness.py`: `test_pygs_workers_hand_over_nothing_older_than_the_trainer_has_seen`, with links, spawned and persistent workers, `filter_per_worker=False` and `in_order=False`,
and `test_pygs_workers_find_a_node_that_the_trainer_has_created_since`. Without the fix the old row is handed over.

**Cost.** A batch that is made again is made while the trainer waits, with the trainer's random generator and without `get_worker_info()`. A trainer that writes or reads through the same connection at every step
gains little from workers. A second connection avoids that. A plain `DataLoader` that is given such a loader as its `collate_fn` is not checked.

**Review.** Not yet reviewed.
