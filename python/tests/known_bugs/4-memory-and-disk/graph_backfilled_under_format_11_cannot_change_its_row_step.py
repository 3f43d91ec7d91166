"""docs/window.md: `set_row_step` changes a graph's row step while it serves.
A group's past was imported under format 11, and the cluster is then upgraded.
Cause: a new step must begin after the latest row, and that format did not record the latest of such a group (crates/catalog/src/machine/rules.rs).
`control` imports no group. Right: the step is changed. It needs SHOAL_FORMAT_11."""
from _operators import *
from _storage import error_of
import shoal
use(11); c = Cluster(7400, 1)
must(c, "import", "--edges", table(c, "e", src=[1], dst=[2], time=[5]), "--time", "time")
if not CONTROL: must(c, "import-features", "--name", "v", "--table", table(c, "v", id=[1, 1], time=[5, 9], v=[1., 2.]), "--time", "time")
stop(c, 0); use(); c.start(0); assert c.healthy(); must(c, "upgrade")
error = error_of(lambda: shoal.connect(c.address, timeout=60).set_row_step(7))
assert not error or "under format version 11" in error, error
verdict(error, error or "the step was changed")
