# An edge to a node whose first row is ahead of the clock shows that row too early

**Status:** fixed

**Found by.** A tester of feeds.

**How it showed.** A fast feed created a node with `row_time=100`. A slower feed then gave it an edge at 20, which was acknowledged and was not late. A batch as of 30 had the row
of the time 100, and an import refused the graph's export, since that edge is before its node's first row. The same happens without feeds, if an import has a first row that is later than its last edge.

**Cause.** Only the write that creates a node is checked for edges before its first row. That was enough while every row moved the clock. Now a first row can be ahead of the clock,
and [only one without a `row_time` is moved back](../feeds.md). A read as of a time before a neighbor's creation got its first row.

**Fix.** A neighbor has zeros before its creation, in every group. The server compares each row's time with its node's creation (`graph/src/view/rows.rs`), so data that is already stored reads rightly too, and no format changes.
An import accepts such an edge from tables that have `known_at`, as every export does.

| option | why, or why not |
| --- | --- |
| Create the node at the clock, with zeros until its first row. | Every node of a fast feed would pay for the rare one: it would be a negative before it existed, and have zeros until the next step of `--row-step`. Stored data would stay wrong. |
| Refuse the edge. | The directory does not know when a node was created, so each write would need another round, and the catalog another race to settle. A payment would be refused or not by which feed is faster. Stored data would stay wrong. |
| Move the creation back when the edge is applied. | In a directed graph the source's partition never hears of the edge. Earlier epochs would change. |
| Have the client ask when every node of a batch was created. | It is another round for half a million nodes. |
| **Have the server give zeros.** | One more word is read for each row as of a time. |

The first four were rejected on paper. We had expected a fix at the write, because a link loader reads a seed that was created at `t` as of `t - 1`, and must get its first row. The client already knows which seeds those are, and now
fetches their rows in a small round of its own. Asking for them as of the least time would have saved that round, but in a sealed step it could find an earlier node of the same slot.

The client's cache names a version by its step if a batch lies in one or two steps. The step in which a node is created now has two rows. So the client asks when each of its distinct hot nodes was created, and
in the rare case that one is too new, asks for the starts of the versions as it does for other batches.

**Test.** `regressions/test_first_rows.py` has feeds, imports, row steps, the cache, pairs, types, groups and the import of each export. The oracles and the audit's model have the rule.

**Cost.** Those two small rounds, and the word for each row, none of which was measured. A batch without times pays nothing. A client of an earlier release does not ask for zeros, and still gets the first row.
