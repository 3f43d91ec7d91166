# The negatives of a past batch changed as the window moved

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A link loader with the same seed, pairs and candidates drew other negatives after the clock had moved.

**Cause.** It orders the candidates by their creation, and a graph gives one time for all nodes that are older than its horizon.

**Fix.** Candidates that are older than every pair keep their given order.

**Test.** `regressions/test_dating.py::test_negatives_stay_the_same_as_the_window_moves`.

**Cost.** The same seed may draw other negatives than in earlier releases.
