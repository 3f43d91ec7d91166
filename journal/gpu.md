# Delivery to a GPU

**The problem.** A batch arrived in ordinary memory, so `x.cuda()` blocked while the driver copied it once more, and `pin_memory()` made the same copy on the trainer's core.

**The decision.** The client already receives batches into a few regions that it uses again. The loader registers each region with CUDA once, so batches arrive
in pinned memory. `device=` then copies them on a side stream.

**The result.** This is **untried on a GPU**, because none could be had. The tests in `python/tests/test_gpu.py` and the benchmark
`benchmarks/training/gpu_idle.py` are written, and need one. [gpu-cache.md](gpu-cache.md) is about keeping rows in the GPU's memory.

## Who allocates the pinned memory

| option | why, or why not |
| --- | --- |
| PyTorch allocates it, and the client fills it. | PyTorch would track the copies for us. But a server on the same host could not write into it, and the size of a batch is not known until it has been sampled. Not built. |
| The client's own regions are registered. | **Kept.** We must then keep a region from being used again, or unmapped, too early. |

## Three ways in which a GPU could read the wrong rows

- **A region is used again while a copy is still queued.** With `device=`, the loader holds each batch until an event after its copy has happened. With `pin_memory=True` the script
  makes the copy, on a stream that we cannot know. So a background thread holds each dropped batch until the whole GPU has been synchronized.
- **A region is unmapped, and another is mapped at the same address.** CUDA would go on reading the old pages. So a registered region stays mapped until it has been unregistered.
- **A region is remapped copy-on-write,** after a hedge or a `fork`, and the script then changes `x` in place. CUDA would miss the change. Such a region is unregistered, and its batch is copied the slow way.

## What a review found by reading

| fault | options | kept |
| --- | --- | --- |
| Regions belonged to the connection. With a mocked driver, 30 of 30 batches of a plain loader lay in regions that an earlier loader had registered, so its `non_blocking` copies could read a later batch. | Hold every array of a registered region for the GPU, or give a loader that pins regions of its own. | Its own regions. Holding would make plain loaders synchronize the GPU, and break CUDA graphs. The cost is a few batches of memory for each such loader. |
| A finalizer called `ThreadPoolExecutor.submit`, which deadlocks if the cycle collector runs inside it. | | A `SimpleQueue`, which may be called from anywhere. |
| Each dropped array cost one synchronization, so arrays were dropped faster than they were released. | Synchronize once for all that wait. That alone leaves them bounded only by CUDA's queue of launches. | That, and the trainer waits once 12 are queued. |
| `in_step` sent CPU tensors to NCCL after a plain `init_process_group()`, and GPU tensors made it wait for the training step. | A side stream, the store, or a gloo group. | A gloo group. NCCL runs a group's collectives in order, so a side stream would still wait for DDP's. The store is slow to notice a dead rank. |
| Only the current GPU was synchronized. | | Every GPU on which the process has a context. |
| A `fork` in C moved the pages of a registered region without Python's hooks. | Call Python from the handler, or leave the parent's mapping alone. | Only the child remaps. It may see the parent's later changes, but such a child nearly always calls `exec`. |
| A failed registration was silent, and regions stayed registered after their loader had gone. | | A warning, and a sweep by the releaser. |
