# Servers aborted under `ulimit -d`

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Writes were accepted until an allocation failed, on all servers together.

**Cause.** The limits on mapped memory, `ulimit -d` and `-v`, were not read.

**Fix.** They are now. What is available under them is the limit, less what is mapped, less as much again as is in use, since a table grows by mapping its size again. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_writes_are_refused_before_an_allocation_fails_under_ulimit_d`. Without the fix the server aborts.

**Cost.** The allocator keeps what it has mapped, so a server under such a limit holds only about a fifth of it, and may need a restart to take writes again.

**Review.** An independent review looked for needless refusals. Under `ulimit -v` of 4 and 8 GB and `ulimit -d` of 2 GB, a server took 130 MiB of writes, as the last release does. It did not fill such a server.
