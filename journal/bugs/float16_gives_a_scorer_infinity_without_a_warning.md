# float16 gave infinity for 70,000

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `features`, `sample` and `sample_pairs` returned infinity in silence, and a loader with a warning. bfloat16 did the same to the largest float32.

**Cause.** The servers' conversion rounded as PyTorch does.

**Fix.** The servers clamp a finite value to the type's largest, as they do for 8 bits. A stored infinity stays. An error was the other choice. The client cannot tell an overflow from a stored infinity without a second read, and one large balance would stop a job or refuse a score for good.

**Test.** `test_dtype.py`: `test_float16_clamps_a_finite_feature_and_a_loader_warns_of_it` and `test_every_kind_of_value_is_narrowed_as_pytorch_does`.

**Cost.** Six more instructions for every eight values that are converted to 16 bits, which was not measured. A replay that had such an infinity has other bytes now. Servers of the last release still give infinity.
