# An ingest writes a new node's undated row again, over another feed's later one

**Status:** open

**Found by.** A tester.

**How it showed.** The row was stored at its node's first edge, and again at the run's last edge. It so replaced a row that another feed had given the node in between.

**Cause.** An ingest cannot know which of its nodes are new. So it brings each undated row along with the node's first edge, and sends it again at the end.

**Fix.** None has been tried. Asking the graph which nodes exist would not do, since a slower feed may yet create one sooner. A write needs a way to say that a row counts only if its node is older than some time.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.

**Cost.** None.
