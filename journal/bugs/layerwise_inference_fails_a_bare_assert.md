# `model.inference(loader)` failed an assertion

**Cause.** PyG asserts that the loader is of its own class.

**Fix.** The method is wrapped. A subclass would have made Lightning rebuild the loader as a `DataLoader`.

**Test.** `python/tests/test_ported_scripts.py`.
