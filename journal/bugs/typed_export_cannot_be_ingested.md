# An export with types or groups could not be ingested

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The ingest refused the export's folders. One table at a time would not do, since the first moves the clock and makes the others late.

**Cause.** An ingest read one type and one relation.

**Fix.** Given both folders of such an export, it sorts every table and merges them by time (`ingest/typed/`). Each record names its tables, so the progress, the retries and the proof are those of any ingest.
A node's first rows of all groups are one record. An edge without a time waits until both its ends exist. An import under another name and a swap would have been exact, but would need the admin token and cut off the graph's clients.

**Test.** `regressions/test_ingested_copies.py`: `test_a_random_graph_and_its_ingested_copy_answer_alike` and `test_a_killed_ingest_of_a_typed_export_goes_on_and_gives_the_proof`.

**Cost.** Rows are sorted twice. In a graph with times, added groups and edges without times may be listed with other times than in the original, although reads agree. Such a copy gets no proof.
