# Delivery to a GPU

**The problem.** A batch arrived in ordinary memory, so `x.cuda()` blocked while the driver copied it once more, and `pin_memory()` made the same copy on the trainer's core.

**The decision.** The client already receives batches into a few regions that it uses again. The loader registers each region with CUDA once, so batches arrive
in pinned memory. `device=` then copies them on a side stream.

**The result.** This is **untried on a GPU**, because none could be had. The tests in `python/tests/test_gpu.py` and the benchmark
`benchmarks/training/gpu_idle.py` are written, and need one. Keeping the cache in the GPU's memory was not built.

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
