# Inference on a live graph failed after the retention time

**Status:** fixed

**Found by.** A tester.

**How it showed.** `model.inference(loader)` raised `EpochExpired`, though the script named no epoch.

**Cause.** It read every layer from one snapshot of its own.

**Fix.** Once that epoch has expired, the rest comes from the live graph. Newer nodes are left out of each batch, and a node that has gone idle gets the output of one without neighbors.
A pin was rejected: it needs the right to write, and a killed job would leave it behind to hold memory and to block swaps.

**Test.** `regressions/test_changing_nodes.py::test_inference_outlives_its_epoch`.

**Cost.** Such a long inference mixes epochs, as any pass over the live graph does. Listing the nodes must still fit in the retention time.
