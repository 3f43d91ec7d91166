# A swap in doubt said that it was safe to try again

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The catalog lost its majority during a swap. The command failed with "it is safe to try again", and the swap then took effect. A second one swapped back, and the drop deleted the new graph.

**Cause.** Every command in doubt became `Unavailable`. The client also reported silence, and a failure after the commit, as if nothing had happened.

**Fix.** `Error::ChangeInDoubt` covers swap, drop, upgrade, restore, changes to the roster and moves of the clock. The client reports it whenever a server may have passed the change on. For a swap, the message gives the history by which `shoal graphs` shows the outcome. A swap or drop also carries the histories that its names had, so a late one cannot undo the one that was run in its place.

**Test.** python/tests/regressions/test_outcomes.py::test_a_command_that_may_yet_take_effect_does_not_say_that_it_failed, which got "safe to try again" without the fix, and crates/catalog/tests/catalog/graphs.rs::a_swap_that_arrives_late_does_not_undo_the_one_that_was_given_in_its_place. The bug's script no longer reaches its fault, since the command now reads the status first and the leader resigns meanwhile. So the test pauses the members between the status and the change.

**Cost.** A new kind of `Failure`, `CHANGE_IN_DOUBT`, and new entries in the catalog's log from format version 10. Swap and drop read the status first. In Python, a move of the clock that is in doubt raises `WriteInDoubt`.

**Review.** An independent review read the paths of the errors and ran the tests again. It found no fault, and tried no new kind of failure. A `shoal swap` of 3343da7 still works against the new servers, but sends no histories, so nothing keeps a late one from undoing another.
