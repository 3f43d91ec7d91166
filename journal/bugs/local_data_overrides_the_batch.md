# The user's `Data` replaced fields of the batch

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** `data.batch` replaced the vector of subgraphs, and `data.edge_attr` the cluster's attributes.

**Cause.** Only `x` and `edge_index` were protected.

**Fix.** Every field that the batch has stays, except `n_id`, `e_id` and `time`, which give way as in PyG.

**Test.** `python/tests/regressions/test_shares.py`: `test_the_users_data_does_not_replace_what_the_batch_has`. Without the fix `batch` is wrong.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
