# A `DistributedSampler`'s share was split again

**Cause.** The loader dealt whatever a sampler gave.

**Fix.** A sampler with `num_replicas` over 1 is not split, and the error for overlapping seeds names `rank=0, world_size=1`.

**Test.** `python/tests/test_course.py`.
