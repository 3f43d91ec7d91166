# A malformed line of a CSV file stops an ingest before it has written anything

**Status:** open

**How it showed.** An independent review put a line with too few fields, an open quote, or a word among integer ids after 70,000 good rows. The ingest stopped
and named the file, but had written none of them, where [export-and-ingest.md](../docs/export-and-ingest.md) promises all. Nothing is lost or doubled: once
the line is mended, the same command writes every record.

**Cause.** A CSV file is read once as it is opened, to count its rows and to find each column's type. These faults are found then, before the first write.

**Fix.** None has been tried. The scan would have to end at the bad line and keep its error for the last chunk, and a column's type would have to come from the
graph.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/malformed_csv_line_stops_an_ingest_early.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
