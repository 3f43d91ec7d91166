# An ingest of standard input ignored the names of its fields

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With `--time ts`, a row of the time 50 got the clock's time, 10, so a read as of 20 saw it. With `--src dst --dst src`, edges were stored in the other
direction. The command succeeded.

**Cause.** The options reached only the reader of files.

**Fix.** `cli/src/ingest/lines.rs` reads the fields that the options name. It refuses a name that ends in `*`, and an option for data that the graph does not keep.

**Test.** `python/tests/regressions/test_input_values.py::test_an_ingest_of_lines_reads_the_fields_that_it_is_told_to`.

**Cost.** Lines with other names are parsed twice, which was not measured. An ingest that was begun with such options now reads other records, and refuses to go on until
they are left out.

**Review.** A tester who had not seen the fix tried renamed ends, and two objects in one line, and both were handled rightly. A row that lacks the field which `--time`
names still gets the clock's time in silence. With renamed fields, a field that a line gives twice takes its last value.
A line that lacks the named time is [now refused](lines_ignore_a_missing_time_field.md).
