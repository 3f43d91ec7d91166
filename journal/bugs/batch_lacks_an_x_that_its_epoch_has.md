# A batch lacked an `x` that its epoch had

**Status:** fixed

**Found by.** A tester.

**How it showed.** While another client added and dropped one type's `x`, a live batch had none, and its replay had the rows.

**Cause.** An answer was checked against the newest schema, which can be newer than its epoch.

**Fix.** It is checked against its own epoch too, and is read again from after the last change if it lacks a group.

**Test.** `regressions/test_changing_schema.py::test_a_read_from_before_a_drop_that_its_client_has_heard_of_is_made_again`.

**Cost.** None.
