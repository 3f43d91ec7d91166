# A write in doubt was committed after more than a minute

**Status:** shown impossible

**Found by.** The independent review of 3343da7.

**How it showed.** Three of five members were paused for 70 s, with a commit in the logs of the other two. It was committed when they returned, where docs/writing.md said "within a minute".

**Cause.** The minute is catalog time, which stands still without a majority, and Raft commits the entries that it finds in its log.

**Fix.** None is possible. Take members A to E, with A leading. In one run the entry reaches A, B and C, the write is acknowledged, and A and C die before B hears that it was committed. In another it reaches only A and B, the write is in doubt, and A and C die. An hour later B, D and E form a majority. Their disks and all their messages are the same in both runs. They must keep the write in the first, so they commit it in the second.

An expiry time in the entry, or a leader that drops its old entries, would therefore lose acknowledged writes. A second entry that confirms the first only moves the same choice to the second entry. The first leader could withdraw its entry if it survives, as it does in the script, but the promise would still be false when it dies.

So docs/writing.md now says that the minute counts only time with a majority. The key's hour is safe: it begins at the commit and is catalog time too, so an outage only lengthens it.

**Test.** python/tests/regressions/test_outcomes.py::test_a_write_in_doubt_is_applied_once_when_the_majority_returns shows what does hold. The bug's script stays among the expected failures. Its write now gives the graph's number. With only a name, the members could stop before that was confirmed, and the fault did not land.

**Cost.** The promise is weaker than the page said.

**Review.** An independent review checked the argument and agrees: B, D and E cannot tell the two runs apart, even with perfect clocks, so no limit in real time can be kept without losing an acknowledged write. It also confirmed by reading that the fence and the keys expire in catalog time.

**The script is gone.** It tested the sentence "now or within a minute", which docs/writing.md no longer has. No answer was wrong, and no promise is broken.
