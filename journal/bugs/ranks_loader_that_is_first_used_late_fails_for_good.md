# A loader that the ranks first used after the retention time failed for good

**Status:** fixed

**Found by.** A tester.

**How it showed.** A loader of all nodes, made while nodes were written, raised `EpochExpired` on every try.

**Cause.** At their first use, the ranks listed the nodes again at the epoch of the loaders' making.

**Fix.** The epoch is a value in the store, which any rank that finds it expired replaces with a newer one. A loop begins only once all ranks have dealt by the same.
Taking a new epoch at the first use would not do: one rank may ask for the length an hour before the others use the loader.

**Test.** `regressions/test_shares.py::test_ranks_deal_by_a_newer_epoch_if_theirs_has_expired`.

**Cost.** If the ranks had listed different nodes, their first loop waits for all of them.
