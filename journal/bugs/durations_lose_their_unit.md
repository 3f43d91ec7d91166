# Times that were durations lost their unit

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The times were `timedelta`s, in seconds for the nodes and in milliseconds for the edges. A read as of second 5 got a row of second 100.

**Cause.** Parquet stores a duration as a bare integer, and the unit is only in the Arrow schema, which was not read.

**Fix.** A column of durations is refused, with the advice to write it as numbers in one unit. A graph cannot remember such a unit, so a later ingest could not be checked
against it.

**Test.** `test_input_values.py::test_durations_are_refused_and_not_taken_for_their_ticks`.

**Cost.** Durations that happened to have one unit are refused too.

**Review.** A tester who had not seen the fix reran the case, and tried NumPy's durations, lists of durations and times of day, which are all refused. A column of
durations that is not read does no harm. Durations in Arrow's `list_view` are still taken for their ticks.

Those are now refused too.
