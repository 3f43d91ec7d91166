# A sampler resumed a pass in another order

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A pass that was resumed repeated some seeds and missed others.

**Cause.** Only PyTorch's global generator was seeded.

**Fix.** The sampler's own `generator` and those of NumPy and Python are seeded too. The state holds a digest of the order, and a pass is not resumed in
another.

**Test.** `python/tests/regressions/test_shares.py`: `test_a_resumed_pass_goes_on_in_its_samplers_order` and `test_a_pass_is_not_resumed_in_another_order`.
Without the fix seeds are missing.

**Cost.** Such samplers give other orders than before. `state_dict()` has one more entry.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
