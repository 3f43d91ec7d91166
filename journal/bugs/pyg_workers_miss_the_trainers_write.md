# PyG's workers hand over batches from before the trainer's own write
**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** In a loop over PyG's `NodeLoader` with workers, a trainer wrote a row through the same `graph` and read it. The next batches were from the epoch before.

**Cause.** The workers had made those batches already. They are other processes, and never learn what the trainer's client has seen, nor does it learn what they have.

**Fix.** Each batch is checked as it is handed over (`python/shoal/torch/_hand_over.py`). If it is older than what `graph` has seen, or failed on an unknown node, it is made again in the trainer's process,
at the oldest epoch that will do. Otherwise its epoch counts as seen. PyG runs none of Shoal's code at that moment, so importing `shoal.torch` wraps `_get_iterator` of `NodeLoader`, `LinkLoader` and `ZipLoader`, which is what PyG itself
overrides to filter in the main process. Other samplers, snapshots and loaders without workers take the plain path. A floor in shared memory would miss the batches that are made already, and a check at unpickling
comes too early for a batch that arrives out of turn.

**Test.** `python/tests/regressions/test_freshness.py`: `test_pygs_workers_hand_over_nothing_older_than_the_trainer_has_seen`, with links, spawned and persistent workers, `filter_per_worker=False` and `in_order=False`,
and `test_pygs_workers_find_a_node_that_the_trainer_has_created_since`. Without the fix the old row is handed over.

**Cost.** A batch that is made again is made while the trainer waits, with the trainer's random generator and without `get_worker_info()`. A trainer that writes or reads through the same connection at every step
gains little from workers. A second connection avoids that. A plain `DataLoader` that is given such a loader as its `collate_fn` is not checked.

**Review.** An independent review compared loaders with and without the wrapper, on an ordinary `Data` and on a graph that nobody writes: with no, one or two workers, persistent or not, and filtering in either process.
The batches and the random generator's state were the same. PyG's own tests of these loaders need packages that were not installed, and were skipped. It found two faults, and fixed both. PyG's `ZipLoader` still had the bug
(`test_pygs_zip_loader_hands_over_nothing_older_than_the_trainer_has_seen`). And if a transform sampled another graph, that graph's epoch was taken for the batch's, after which every read timed out
(`test_a_transform_that_samples_another_graph_does_not_date_the_batch`). A sampler of the user's that only held Shoal's was not checked either, and now is
(`test_a_sampler_that_holds_shoals_hands_over_nothing_older_than_the_trainer_has_seen`). A second review found that this missed a sampler which is no `BaseSampler`, or which holds Shoal's through another
object or a method (`test_a_sampler_of_any_class_may_hold_shoals`). The search now follows every reference, except into classes and modules. So a sampler that is reached only through a global variable, or is made in the worker, is not checked. `PrefetchLoader` and `CachedLoader` keep batches that have been handed over, as a list would.

A second review found Shoal's sampler to be seen through slots, closures, `functools.partial` and a `deque`. It is still not seen, and so not checked, if it is held only by an attribute of a class, a default argument,
a weak proxy or a NumPy array of objects, or, by reading, a global variable.
