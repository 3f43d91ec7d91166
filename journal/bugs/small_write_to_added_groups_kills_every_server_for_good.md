# One small write to added groups got every server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 0.8 MB of rows for 3,000 scattered nodes in 16 groups took over 500 MiB, and again at each restart.

**Cause.** A group's index had 24 bytes for every slot, in huge pages, which its first few rows touched. No price counted them. The roots of an imported group's histories were untouched, and so looked free, in the same way.

**Fix.** An added group's index is sparse (`rows/places.rs`): a node's first row takes at most 320 bytes of it, and is charged that. Charging for every slot would have been simpler, but would have refused this write. An imported group's index takes its memory when it is opened. Small tables get no huge pages (`machine/huge_pages.rs`).

**Test.** `crates/graph/tests/added_groups.rs`, which measures its process. In the review's script the write is acknowledged, and no server grows by 10 MiB.

**Cost.** A read of an added group makes two more look-ups for each node. A graph without times holds 8 more bytes for each node from the start, which its plan always counted. Tables of under 32 MiB have huge pages only while their slack is within a 64th of the memory. None of this was timed.
