# With `--drop-idle`, a write with a new string id made the servers panic

**Status:** fixed

**Found by.** A tester, in the servers' logs.

**How it showed.** On a graph with string ids and `--drop-idle`, each write with new strings made read threads panic about 19 times, and took half a second. No answer was
seen to be wrong, which is why no test failed.

**Cause.** Since graphs have types, a read of ids alone gets a view without a group of features. A table that keeps strings on disk found its other nodes' ids by reading their rows.

**Fix.** Such a view takes those ids from the table of nodes.

**Test.** `crates/graph/tests/graph/archive.rs` now checks every table through a view without rows too.

**Cost.** None.
