# The erased edges of an idle node stayed in files beside a pin

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A customer's only payment was written just after a pin, with the pin's last time. She went idle, and was erased. Its attributes stayed in a segment.

**Cause.** A forgotten node has no handle, so a purge blanks all entries that no epoch reads. It took every entry within a pin's times for read, and had no such rule for what had waited for the clock.

**Fix.** A pin reads only the entries of its last time that it has. An entry that has waited is blanked unless it was ahead at a readable epoch.

**Test.** `test_erasures.py::test_an_idle_nodes_edge_goes_although_a_pin_has_its_time`. The files of what has waited have no test of their own.

**Cost.** None. It applies from a graph's first erasure at format level 3.
