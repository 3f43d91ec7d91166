# PyG's workers hand over batches from before the trainer's own write
**Status:** open

**How it showed.** In a loop over PyG's `NodeLoader` with workers, a trainer wrote a row through the same `graph` and read it. The next batches were from the epoch before.

**Cause.** The workers had made those batches already. They are other processes, and never learn what the trainer's client has seen, nor does it learn what they have.

**Fix.** None yet. Such a batch would have to be fetched again as it is handed over, and by default PyG runs none of Shoal's code at that moment. Refusing workers on a live graph would close it,
but would break scripts that the documents allow and that never write. Shoal's own loaders and `num_workers=0` do not have the bug.

**Test.** `python/tests/known_bugs/2-wrong-answers/pyg_workers_miss_the_trainers_write.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review wrote this file and its script.
