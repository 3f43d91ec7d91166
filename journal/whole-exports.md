# An export is the whole graph, and a proof rests on identity

## The problem

Eighteen bugs had two causes. An export lacked part of the graph, which the import then inferred. And a swap believed paths, names and counts. It was the third round of such bugs ([swaps.md](swaps.md)).

## Options

Only the chosen ones were built.

| question | option | result |
| --- | --- | --- |
| Is a copy whole? | List the options that lose something | Each new option, link or edited table is a new hole. |
| | **Compare a digest of the result** | The export sums a hash of each row and edge, and lists its columns and rules. The importer does the same (`partition/src/contents.rs`). |
| A node's latest `row_time` at the exported epoch | Read the newest | An export takes hours, so the copy would supersede rows that the original took meanwhile. |
| | Store it with each version | It changes every file of rows. |
| | **Keep what each epoch replaced, in memory** | A restarted replica may have forgotten it, and another answers. If all have, the export warns and has no proof. |
| An ingest that is ahead in the heir | Require equal counts | The documented renewal keeps the second feed running. |
| | Send each record's digest to the catalog | 200,000 a second. |
| | **The ingest watches its parent** | It notes the parent's count and digest once it has passed them. |
| Records without a time | Compare all rows | That was the earlier design, and had siblings. |
| | Count them as writes without a bookmark | It refuses a single feed, whose own times decide them. |
| | **Sum the times that other writers decided** | A sum does not depend on how records are cut into writes. |

A whole copy inherits the bookmark `origin`. A proved swap leaves a bookmark in the heir, so the old graph can be dropped however far the heir has gone on.

## Limits

- `shoal ingest` of an export [carries activity, feeds and horizons](bugs/ingested_export_lacks_activity_feeds_and_horizon.md), and [takes typed exports](bugs/typed_export_cannot_be_ingested.md). It scans the graph at its end, and gives no proof if anything differs.
- The proof does not cover when a late record became known. Writers that are not declared as feeds may be late by other amounts in the copy.
- Replaced row times and activity were at first kept only in memory, or not at all. They are [saved](bugs/export_of_a_pin_has_the_activity_of_today.md) from format 14 on.
