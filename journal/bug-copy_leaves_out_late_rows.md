# The copy of an export left out late rows, and dropped nodes too soon

**Status:** fixed

**Found by.** A tester of feeds and renewals.

**How it showed.** A feed's rows ran 20 behind its edges. On the copy its next rows were superseded, the swap passed, and the node's newest row went back.
With `--drop-idle`, the copy also dropped a node and its row up to a window before the original did.

**Cause.** An export had what reads see, but not all that decides what later writes do. We went through the state of a replica and of the catalog:

| state | what the copy did without it | now |
| --- | --- | --- |
| A node's *bar*, the latest `row_time` that it was given | It took the time at which the row became known, and superseded late rows. | `shoal_row_time` |
| When a node was last active | It missed superseded rows, dropped groups and edges of relations with shorter windows. It counted rows of `import_features`, which make no node active. | `shoal_last_active` |
| The declared feeds | The first feed to catch up made the others late. | `export.json` |
| How far each feed had got | The clock waits until each has written once. That makes nothing late. | left out |
| Former windows and row steps | See "What to know" in docs/window.md. | left out |
| Write keys and pins | The copy is another history, and says so. | left out |

**Options for the bars.**

| option | why, or why not |
| --- | --- |
| Compare the rows at the swap. | This was the first fix. It read every version in both graphs, missed a version that a later one had replaced, and did nothing for a restore. |
| Give an export's rows no bar. | A backfill would overwrite current features in the copy. |
| Export a row under its `row_time`. | Reads as of a time would see it before it was known. |
| Export the newest bars. | They are those of a later epoch than the export's, so the copy would supersede the very rows that its feed sends next. |
| **Export the bars of the epoch.** | A replica now keeps each replaced bar for as long as its epoch can be read (`graph/src/former_bars.rs`), at 16 bytes for each late row. |

Activity changes with every edge, so its past is not kept. The export has the newest value, but no later than its clock. The copy then never drops a node sooner than the exported epoch would have,
nor later than the original does, and with the same writes both agree. A write cannot set it, so an ingest refuses an export whose records do not explain it. That check does not cover graphs with types, whose tables are ingested one at a time.

An export from before format 13 still lacks the bars. Its copy is marked by a bookmark, and its swap needs `--force`.

**Test.** `regressions/test_copies_of_late_and_early_records.py`.
