# `model.inference` ignored the loader's weights

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 38 of 40 outputs differed from the model's on the loader's own batches.

**Cause.** It built a loader of its own, and named the options to pass on one by one.

**Fix.** One function checks the options of sampling for `sample`, `sample_pairs` and the loaders, and none of its arguments has a default. `inference` passes on the very dictionary that its loader gave that function.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_inference_samples_as_its_loader_does`. Another test there fails if an option is added and not tested through each way.

**Cost.** None.
