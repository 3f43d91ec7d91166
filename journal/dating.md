# Who dates a record

**The problem.** The gateway, the import and the ingest each had rules for records without times, and [the ingest's differed](bugs/ingest_dates_a_days_rows_by_the_fastest_feed.md).

**The decision.** `types/src/dating.rs` has the rules that need no stored graph: when a record became known, and what dates one that has no time. All three call it. What depends on the graph is settled by the replicas, from what the catalog logs.
The ingest no longer dates a line without a time. An import still finds a node's creation itself, as its first row or else its first edge, since it has no order of writes.

## A row beside late edges

A tester wrote a row without `row_time` beside a payment of the time 50, at the clock 100. It replaced a row that was given 90. Judging it by 50 would leave it out, but such a row has always had its edges' `known_at`,
and a writer that computes features as late payments arrive relies on that. We kept the rule, and [clock.md](../docs/clock.md) now says that a backfill must give `row_time`.

## First rows that are read early

Two cases remain in which a read gets a first row before that row's time. These options were weighed, and none was built.

| case | option | why not |
| --- | --- | --- |
| A pair is read as of `t - 1`, and one end was created at `t`. | Give zeros. | An account's first payment would train without the features that a model in service has for it, and pinned batches would change. |
| | Give zeros only if the row was dated by that payment. | A stored version does not say how it got its time, and an imported one cannot. |
| A client of format 11 does not ask for zeros. | Give them anyway. | It asks for such an end and for neighbors in one request, so the server cannot tell them apart. |
| | Give them if the node was created after `t + 1`. | That narrows the leak to one unit of time, but changes the bytes of that client's pinned batches. |

## What testers found

- `undated_rows_behind_an_imported_one_fill_the_memory` and `ingest_of_lines_with_and_without_times_is_refused_and_crawls` came with the first form of these rules, and were repaired before a release.
- `late_row_without_row_time_overwrites_a_newer_one`: a row beside late edges gets their `known_at`, and so replaces a row with a later `row_time` than their times. We kept that, since every release has dated such rows so. The manual now says that a backfill must give `row_time`.
- A reviewer read two leads in `catalog/src/clock.rs`. One was [a bug of copies](bugs/write_without_times_waits_for_good_in_a_copy.md). The other is that the slowest feed's records without times wait at the latest time, outside the catalog's limit.
  We tried that on a server of 400 MiB. Its 15th write of 5 MB was refused for lack of memory, the feed's small writes with times still went in, and after `shoal clock --move-to` so did the rest. Nothing was lost.
  We left it so: refusing those records would make two feeds wait for each other, and passing their feed would make it late.
