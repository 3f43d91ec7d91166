# A drain counted on a server that never started

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With three servers and a mistyped fourth address, a drain gave up its seat at once and never ended. One more crash stopped every write.

**Cause.** A draining member left the catalog even with no spare, while it still held replicas.

**Fix.** With no successor, it keeps its seat until its replicas have gone. Refusing the drain was rejected: a script that adds, starts and drains in one go would race with the start.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** None.
