# A rolling update on Kubernetes could stop a second replica

**Status:** fixed

**Found by.** An independent review, by reading.

**How it showed.** With `podManagementPolicy: Parallel`, a rolling update does not wait for a pod of a lower number that is down, and a disruption budget does not apply to it. [Kubernetes' issue 96218](https://github.com/kubernetes/kubernetes/issues/96218) shows that, and [119234](https://github.com/kubernetes/kubernetes/issues/119234) that `minReadySeconds` can be ignored too. It was not run here.

**Cause.** The manifest left updates to the StatefulSet's controller.

**Fix.** The strategy is `OnDelete`, and the page has a loop that deletes each pod only while `shoal status` finds the cluster healthy.

**Test.** `regressions/test_kubernetes.py` checks the strategy and the schema. Nothing has run under a kubelet.

**Cost.** A new image takes effect only once the loop is run.
