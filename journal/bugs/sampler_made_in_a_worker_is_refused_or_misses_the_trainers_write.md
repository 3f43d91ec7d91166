# A sampler that a worker made was refused, or missed the trainer's writes

**Status:** fixed

**Found by.** A tester.

**How it showed.** A sampler of the user's made a `NeighborSampler` for each batch. Every batch raised or, if any other sampler existed, could be older than the trainer's own write.

**Cause.** Reads were recorded only for the samplers that existed before the workers did.

**Fix.** A sampler that the loader does not know records its reads with another on the same graph, and the loader's stores stand in for one. With neither, it raises.

**Test.** `regressions/test_pyg_batches.py::test_workers_see_the_trainers_writes_through_a_sampler_that_they_make`.

**Cost.** None.
