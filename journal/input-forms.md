# Input as people save it

Twelve scripts of a new user's mistakes and ordinary files each got a wrong graph, or an error that pointed the wrong way. This entry covers them
all, since each is one of five kinds. `python/tests/test_input_forms.py` has the tests.

## CSV was read by three parsers

`ordinary_csv_forms_are_refused`, `headerless_csv_loses_its_first_edge`, `import_errors_point_the_wrong_way`.

The `csv` crate counted rows, our own state machine checked its quotes, and `arrow-csv` decoded the chunks. Skipping empty rows or spaces would have had
to be done alike in all three.

| option | result |
| --- | --- |
| `csv` with `Trim::All`, and no `arrow-csv` | It also trims within quotes, so it changes a string id, and it does not see the quote in `a, "b,c"`. Its line numbers are one short with CRLF. Not built. |
| a sniffer for the dialect | It guesses from counts of characters, and a header such as `src;dst;amount, EUR` can mislead it. Not built. |
| **the state machine gives the records** | One parser, of about the size that the check of quotes had. Two dependencies go. |

The delimiter is not guessed: it is the one with which a line has the column that the import needs anyway. That also finds a header below a title. A line
above it with as many fields may be a row, and is refused. A key column whose name is a number is refused, since its "header" may be the first edge.

A compressed file is one chunk, decoded as it is read. Unpacking it to scratch would allow chunks, but needs room for the whole input, and leaves files behind when killed.

## A type was inferred from the worst value

`csv_ids_with_a_point_split_nodes`. One `2.0` made strings of all ids. Now `2.0` is 2, below 2^53. Beyond that, the float has already lost digits.
Requiring `--string-ids` for every CSV with strings would be the simplest rule, but would break each import of plainly textual ids. So only the ambiguous case
is refused: at least half of the distinct ids are numbers, and not all are integers. Digits of one width are codes, and stay strings.

## A warning or a note stood in for a refusal

- `both_directions_double_every_edge`. The old test, that every neighbor is listed an even number of times, ran after the commit, and also fired on an
  input with each edge twice in one direction. The new one sums hash(src, dst, time) − hash(dst, src, time) while the edges are first read, and is exact.
  A payment and its later refund have different times, and are not a mirror.
- `ingest_rounds_integers_silently`. JSON now follows the import's rule. Lists given to `graph.write` had the same fault. There an integer is refused,
  and a Python float is still rounded, as NumPy does.
- `delta_table_imports_deleted_rows`. Delta, Iceberg and Hudi folders are refused, also when a part or a parent of one is named.
- `export_to_s3_writes_local_folder`. Every option that takes a local path refuses a URL, in one place.

## Times

`warehouse_times_are_refused`: a time that Arrow cannot parse is respelled if it can mean only one moment. `01/02/03` and `CST` cannot, and are refused.
`seconds_frame_becomes_ms`: Parquet has no seconds, so the unit travels as `--time-unit`, and in an export's description.

## Frames

`frames_are_refused_as_not_frames`: every column was converted, even one that is never read. Those are now written as nulls, which also saves their copy.
`mangled_cli_error_in_python`: the command's closing advice is cut off.
