# A copy dropped a node that an erased link had kept

**Status:** fixed

**Found by.** A seeded mixture of erasures, types and `--drop-idle`, in two of its first 35 seeds.

**How it showed.** An account that owned a shop was erased, and the graph was exported and imported. Under the same later writes the copy dropped the shop as idle, and the original kept it.

**Cause.** An edge without a time keeps its ends for good. An export gave such a node no last activity, since the import learns the same from the edge. An erased edge is in no export.

**Fix.** Once a graph has had an erasure, its export gives each node that is never idle a last activity far in the future. Earlier releases import that too, which they would not do with a new column.

**Test.** `test_erasing.py::test_the_other_end_of_an_erased_link_stays_in_an_export_too`.

**Cost.** If a relation without times is edited out of such an export, its ends still never go idle.
