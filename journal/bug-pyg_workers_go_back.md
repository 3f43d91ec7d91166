# PyG's workers handed over older epochs

**Status:** fixed

**How it showed.** With PyG's `NodeLoader` and four workers, batches were up to 50 epochs older than ones before them.

**Cause.** Each worker is a client of its own.

**Fix.** The workers note each batch's epoch in a file (`python/shoal/torch/_workers.py`), and a batch reads the newest epoch that lies between those of the
batches before and after it. PyTorch has no interface that tells a worker its batch's number, so it is read from the worker's stack. If a later PyTorch hides
it, workers on a live graph are refused. A first attempt, which raised as soon as two workers read different epochs, broke scripts that the documents allow.

**Test.** `python/tests/regressions/test_freshness.py`: `test_pygs_workers_hand_over_their_epochs_in_order`. Without the fix the epochs go back.

**Cost.** One to three small calls more for each batch of a worker.

**Review.** Not yet reviewed.
