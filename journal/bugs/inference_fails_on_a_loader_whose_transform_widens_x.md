# Inference failed on a loader whose transform widened `x`

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `dtype="bfloat16"` and a model of float32, PyTorch refused the first layer.

**Cause.** Since [an earlier fix](inference_ignores_the_loaders_dtype.md), `x` is read in the loader's type. As in PyG, it does not pass the transform.

**Fix.** If the loader has a transform, `x` gets the type of the model's weights.

**Test.** `regressions/test_pyg_batches.py::test_inference_widens_rows_for_a_loader_whose_transform_does`.

**Cost.** None.
