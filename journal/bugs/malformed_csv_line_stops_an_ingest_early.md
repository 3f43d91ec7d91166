# A malformed line of a CSV file stopped an ingest before it had written anything

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review put a line with too few fields, an open quote, or a word among integer ids after 70,000 good rows. The ingest stopped
and named the file, but had written none of them, where [export-and-ingest.md](../../docs/export-and-ingest.md) promises all. Nothing was lost or doubled.

**Cause.** A CSV file is read once as it is opened, to count its rows and to find each column's type. These faults were found then, or made text of a column of
integers.

**Fix.** The scan ends at a line that it cannot parse, and keeps that as a last row which fails when it is read. An import still refuses the file at once. Text
is read as integers where integers are wanted, up to the first value that is not one. An ingest takes the unit of times from the graph alone.

**Test.** `python/tests/regressions/test_ingests.py::test_every_line_of_csv_before_a_malformed_one_is_written`, with seven kinds of line. Without the fix
nothing is written.

**Cost.** A column of text whose values are all plain integers is now accepted as integers.

**Review.** An independent review imported and ingested over 500 random files of CSV and TSV with damaged bytes, compared them with Python's `csv` module, and ingested them
again after mending. No row was lost, doubled or changed, and no refused import left a graph. It found that a word still stopped an ingest at row 0 in a column of booleans,
or of integer times for a graph of timestamps. The scan now remembers such a column's type before the word (`test_a_word_does_not_spoil_the_times_or_booleans_before_it`).
A column that mixes two notations, such as integers and timestamps, is still refused from its start. It also found [a changed value](csv_value_loses_a_byte_order_mark.md).

A second review put the word in row 0, 1 and 450,000, in two columns at once, and after an empty field, and tried a fraction among the times. Each ingest wrote exactly the rows before the first bad one.
