# A restore that had failed was carried out later

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One failed fsync made `shoal restore` fail, and a later restart of that server rolled the healthy cluster back.

**Cause.** The order stayed in the `identity` file, and any later start obeyed it.

**Fix.** The new group's files are prepared in `next/catalog`, and the order is valid only together with them. A failure takes back both (`restore/decide.rs`). If neither can be taken back, or the server dies at that moment, the outcome is reported as not known. An order that an earlier release left behind is void.

**Test.** python/tests/regressions/test_restore.py::test_a_restore_that_failed_does_not_happen_later, in which the history changed before; and `restore::change::tests::an_order_to_restore_is_void_without_the_new_catalog`.

**Cost.** `identity` has a new optional field while a change of history is pending.

**Review.** An independent review paused and killed the chosen server, the command, and all servers at once, at ten steps of a restore. It found that a restore whose outcome was not known still rolled back a cluster that had gone on, which is now fixed (see interrupted_restore_loses_later_writes.md). One case remains and cannot be told from a restore that succeeded: the chosen server dies just after making it, and a majority that it never reached comes back and takes writes. The command then says that the outcome is not known, and those writes end up in `lost-*`.
