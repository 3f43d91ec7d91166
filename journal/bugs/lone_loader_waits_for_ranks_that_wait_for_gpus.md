# A loader of one rank waited ten minutes for ranks that waited for their GPUs

**Status:** fixed

**Found by.** Our own reading of the code.

**How it showed.** A rank that waits outside `torch.distributed`, as in `loss.item()` or `work.wait()`, counted as busy.

**Cause.** Only the main thread's stack was looked at.

**Fix.** Ranks also publish how many collectives they have begun. If all others are ahead and have stood still for 30 seconds, the loader raises and names `rank=0, world_size=1`.

**Test.** `regressions/test_shares.py::test_a_loader_raises_if_it_cannot_know_that_it_is_alone`, in which an asynchronous barrier of gloo stands in. NCCL was not tried.

**Cost.** Two private attributes of PyTorch are read. Without them, a lone loader raises.
