# On servers of format 12, a client missed its own change of a group

**Status:** fixed

**Found by.** A tester.

**How it showed.** `graph.dim` was that of the dropped group until the next read.

**Cause.** An earlier fix took the new schema from the reply, which those servers leave empty.

**Fix.** A client asks for the schema if the reply lacks it.

**Test.** `test_rolling_upgrade.py::test_a_client_knows_its_own_change_of_a_group_on_old_servers`.
