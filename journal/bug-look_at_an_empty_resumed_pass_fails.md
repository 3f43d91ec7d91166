# One rank's look into a resumed pass that had no steps left raised

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** Ranks resumed from a state that was saved after a pass's last step. One called `next(iter(loader), None)` while another waited in a collective, and got
`InvalidArgument`. With `set_epoch` in place of the collective, that rank made the whole pass again, and the others did not.

**Cause.** That look ended the pass, which was then taken for a pass that one rank had made alone.

**Fix.** A loop without steps is a look by [the ranks' rule](bug-set_epoch_hides_a_restart_from_a_rank.md), and has no shares to check. It waits until the other ranks
have got as far. If they are in a collective, or reach the empty pass only after a further `set_epoch`, this rank's next loop is that empty pass again.

**Test.** `python/tests/regressions/test_shares.py::test_a_look_at_an_empty_resumed_pass_changes_nothing`.

**Cost.** Such a look takes about two seconds if the other ranks are in a collective.

**Review.** A tester who had not seen the fix found the look mended, with and without `set_epoch` and `shuffle`. But if the ranks have counted different numbers of
choices, every loop after such a resume is empty until `set_epoch`, and nothing is raised. It is enough that rank 0 loads the state and broadcasts it for all to load,
which worked before.
