# One rank's look into a resumed pass that has no steps left raises

**Status:** open

**Found by.** An independent audit of the promises.

**How it showed.** Ranks resumed from a state that was saved after a pass's last step. One called `next(iter(loader), None)` while another waited in a collective, and got
`InvalidArgument`. No data is wrong.

**Cause.** That look ends the pass, which is then taken for a pass that one rank made alone.

**Fix.** None has been tried. Leaving out the error is not enough, since that rank would then go on to the next pass without the others.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/look_at_an_empty_resumed_pass_fails.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
