# A change of the window in doubt undid a later one

**Status:** fixed

**Found by.** A tester.

**How it showed.** A late `set_window(20, force=True)` deleted edges that a window of 1000 was keeping.

**Cause.** As for [a late drop](drop_in_doubt_deletes_the_group_that_replaced_it.md).

**Fix.** Such a change names the version of the layout that its client knew (`catalog/src/machine/late_changes.rs`). From format 13 on, the catalog refuses it if the same pin, group, rules or feeds have changed since. A client that is still waiting fetches the version and asks again, so only an abandoned call stays refused.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** None.
