# Going back to the graph of two renewals ago lost writes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A graph was renewed twice, and took a write. A swap with the first graph was accepted without `--force`. A search through random series of exports,
imports, swaps and drops found five more such cases.

**Cause.** [The earlier fixes](swap_of_an_earlier_copy_drops_writes.md) noted relations pair by pair as a copy was made, and missed some pairs. A swap also waived the
copy's own writes although it was not forced.

**Fix.** One rule now decides (`Renewals::missing`). Each graph knows up to which epoch it has each ancestor, and lacks a relative's write if it has less of the graph
that took it. Only a forced swap waives anything. A graph may be dropped if any graph that it was swapped with has its writes.

**Test.** `python/tests/regressions/test_renewals.py::test_no_series_of_renewals_takes_a_write_out_of_service`.

**Cost.** The catalog keeps the ancestors of every graph that was ever exported: about 20 bytes for each pair, or about a megabyte after a year of daily renewals.

**Review.** A tester who had not seen the fix ran nine ordinary series of renewals, with feeds, forced swaps, backups and restarts, and nothing was wrongly refused.
A search through a model of the rule found no swap that loses a write, and needless refusals only among several copies or after a forced swap.
It did find, and a real server confirmed, that the first graph of two renewals could be dropped with a late write once the second was gone, as it could before this fix.
That is [fixed](drop_after_two_renewals_loses_a_write.md).
