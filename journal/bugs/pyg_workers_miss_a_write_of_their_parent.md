# PyG's workers missed a write of their parent

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A sampler that reached Shoal's through a global variable gave batches older than the trainer's own write.

**Cause.** The search for Shoal's sampler did not find it, and the worker served the batch unchecked.

**Fix.** A worker whose batch nobody will check refuses the live graph, which ends the family. So that such scripts still run, the loader of a remote backend watches all of the process's samplers if it finds none.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** A `NodeLoader` as the `collate_fn` of a `DataLoader` with workers now needs a snapshot.
