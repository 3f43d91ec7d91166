# PyG's `NodeLoader` failed on a repeated seed

**Cause.** The remote sampler passed repeats on to `sample`.

**Fix.** It samples each seed once and copies its edges, as the loaders do.

**Test.** `python/tests/test_ported_scripts.py`.
