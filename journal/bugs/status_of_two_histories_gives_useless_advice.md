# With two histories, the status gave advice that could not help

**Status:** fixed

**Found by.** [The audit](../audit.md).

**How it showed.** After the right line, it said to wait for an election and to start a server that was running.

**Cause.** Each consequence of the stop was reported as a problem of its own.

**Fix.** The two histories are then the only problem that is listed.

**Test.** `regressions/test_old_images.py::test_old_images_of_a_majority_stop_for_servers_with_a_later_write`.

**Cost.** Other problems show only once a history has been chosen.
