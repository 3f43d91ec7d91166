# Without collectives, one rank's own loop can be taken for a short loop of all ranks

**Status:** open

**Found by.** Random scripts on real ranks.

**How it showed.** Rank 0 took three batches alone. Both ranks then took three, with no collective, and went on with `set_epoch`. Those three steps had 41 distinct seeds
of 48, and nothing was raised. Looks next to common loops of just one batch can do the same. A rank's own loop of several batches also splits the ranks if it comes
between a resumed pass that all left early and a `set_epoch` with that pass's number.

**Cause.** [The ranks' rule](bug-set_epoch_hides_a_restart_from_a_rank.md) takes a loop of several batches for a common one, unless a collective or a finished pass shows
otherwise. When rank 0 begins its second loop, the ranks have made the same calls as in a script whose first loop was common, and in which rank 0 now looks at a batch.

**Fix.** Ranks that meet now compare where in the script their loops began. That ends the plainer cases, but not those in which one rank has gone on without a meeting.
With random scripts made to have such loops, 11 of 200 still went wrong, and 9 of those did before. To meet before every loop would make each `set_epoch` a barrier, and
hang scripts that work today.

**Test.** `python/tests/known_bugs/2-wrong-answers/long_look_without_collectives_splits_the_ranks.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester repeated it, and found that it failed alike before the ranks' rule. The two scripts do look the same, but one answer suits both: a rank that finds
that the others left its turn unfinished and then chose a pass can make that turn again, since a look may have any batches. Three lines to that effect mended this test,
and were not tried on the random scripts.
