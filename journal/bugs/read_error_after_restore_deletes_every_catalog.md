# One read error after a restore deleted every catalog

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Returning servers ran their old log under the new identity, and in the end no log was left.

**Cause.** A failed read of `identity` was taken for "nothing to do".

**Fix.** `DataFolder::pending` returns the error, and the start tries again. A catalog that is given up is kept under `lost-*`.

**Test.** `restore::change::tests::an_identity_that_cannot_be_read_does_not_pass_for_nothing_to_do`, which fails if the error is dropped; and python/tests/regressions/test_restore.py::test_each_file_operation_of_a_restore_may_fail_on_every_server.

**Cost.** None.

**Review.** An independent review killed all servers at once at each of four steps of completing a change of history, and then restored twice more. Nothing was lost. It injected no read errors beyond those of the existing tests.
