# A key with one more column was acknowledged, and nothing was stored

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A group was replaced by one with another column, and a job was run again under its old key. It got the first run's `Ack`.

**Cause.** To recognize a repeat, the table was encoded for the former group, which ignored the new column.

**Fix.** A table is no repeat if the present group reads a column of it that the former did not. A connection that is answered with an epoch that it had already seen checks that its groups are the present ones.

**Test.** `regressions/test_written_tables.py`: `test_a_key_does_not_acknowledge_a_column_that_was_never_stored`.

**Cost.** One more call after a repeat. A true repeat is refused if its table had the new column all along, since the cluster never saw that column.
