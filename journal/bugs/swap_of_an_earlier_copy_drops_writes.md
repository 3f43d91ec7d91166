# A swap lost writes if the copy was older than the graph in service, or came from a dropped copy

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** One export was imported twice. The second copy was swapped in and took a write, and a swap with the first was then accepted. In another run the export
was of a trial copy that had since been dropped.

**Cause.** [The first fix](swap_of_an_older_graphs_export_drops_writes.md) related a new copy to the other graphs in one direction only, and forgot a dropped graph's
ancestors.

**Fix.** Relatives are noted in both directions. A dropped graph that was exported keeps its ancestors until it is itself the ancestor of a graph.

[A later fix](going_back_two_renewals_drops_writes.md) has replaced both with one rule.

**Test.** `python/tests/regressions/test_renewals.py::test_a_renewal_from_the_export_of_a_relative_is_guarded`, with `earlier twin` and `dropped copy`.

**Cost.** The catalog keeps some tens of bytes for each exported graph that was dropped without a successor.

**Review.** A tester who had not seen the fix searched 96,000 random sequences of exports, imports, writes, swaps and drops on a model of this code, and played six on a
real server. A write was still lost by going back to the graph of two renewals ago, by going back after the copy took a write before its swap, and by a second import of a
dropped copy's export. The model's shortest needless refusals all involved an export that was used after a later write or swap, and none was an ordinary renewal.
