# A large write made its server panic if one of its nodes was created meanwhile

**Status:** fixed

**Found by.** `transfer::an_export_holds_its_epoch_and_survives_an_import_into_another_cluster`, once on a busy machine.

**How it showed.** The task of the write panicked while it placed the new nodes.

**Cause.** A write's ids are looked up 262,144 at a time. An id was missing at an edge, and was found at its row, since another write had created it meanwhile. So it was neither an existing node nor one to create.

**Fix.** An id that any look-up missed counts as missing at all its places. The catalog then settles the race, as it does for a small write.

**Test.** `locate::tests::an_id_that_one_look_up_missed_is_missing_at_all_its_places`. `regressions/test_racing_writes.py` shows the panic on 77ff45b1. On one server it did not, since a gateway remembers the nodes that it has created itself.
