# PyG's workers handed over older epochs

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With PyG's `NodeLoader` and four workers, batches were up to 50 epochs older than ones before them.

**Cause.** Each worker is a client of its own.

**Fix.** The workers note each batch's epoch in a file (`python/shoal/torch/_workers.py`), and a batch reads the newest epoch that lies between those of the
batches before and after it. PyTorch has no interface that tells a worker its batch's number, so it is read from the worker's stack. If a later PyTorch hides
it, workers on a live graph are refused. A first attempt, which raised as soon as two workers read different epochs, broke scripts that the documents allow.

**Test.** `python/tests/regressions/test_freshness.py`: `test_pygs_workers_hand_over_their_epochs_in_order`. Without the fix the epochs go back.

**Cost.** One to three small calls more for each batch of a worker.

**Review.** An independent review found no fault with spawned workers, persistent ones or `filter_per_worker=False`. It found two cases in which the fix itself forced batches
back to old epochs, and fixed both. Two loaders with one sampler and one random seed were taken for one team of workers, so a team is now known by its pipe
(`test_pygs_loaders_that_share_a_sampler_and_a_seed_do_not_go_back`). A persistent worker that got no batch in one loop stayed a loop behind for good
(`test_a_worker_that_had_no_batch_in_one_loop_does_not_go_back_in_the_next`). From reading, such a worker can still be out of order once, if it is the first to begin the next loop.
Also from reading, workers no longer looked twice for a seed that another client had just created. They do again, which has no test.
[The trainer's own writes](pyg_workers_miss_the_trainers_write.md) have a fix of their own, which also catches that case.
