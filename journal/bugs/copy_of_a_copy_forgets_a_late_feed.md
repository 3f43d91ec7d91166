# A copy of a copy forgot that a feed was late in the first

**Status:** fixed

**Found by.** A tester, by reading. A test on real servers then showed it.

**How it showed.** A swap of a graph with its copy was refused for a late feed. An export of that copy was imported, and passed with the same wrong past. A graph that was restored from the copy's backup had the opposite fault: it kept the notes, and so could not replace the graph that it was made from.

**Cause.** The notes did not say in which graph the feed had been late, so an export left them out.

**Fix.** An export or a restore sums them up as the graph's id and the earliest such time. That counts against any heir, unless the older graph is that one or descends from it. The last sixteen such graphs are kept. The sum does not name the feed, so it counts once any feed has reached its time.

**Test.** `regressions/test_unfaithful_copies.py`: `test_a_copy_of_a_copy_remembers_that_a_feed_was_late`.

**Cost.** One more bookmark, at format level 3.
