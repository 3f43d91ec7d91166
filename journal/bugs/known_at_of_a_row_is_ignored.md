# The `known_at` of a row was ignored

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A count of chargebacks was seen before the chargeback itself.

**Cause.** Only the readers of edges looked for the column.

**Fix.** Rows heed it in ingests, imports and `import_features`. An import leaves out a row that became known only after a later one, as a write does.

A tester found two faults in the first version. An imported row whose `known_at` was ahead of the clock kept out a newer written one: it now waits, and `import_features`, whose rows cannot wait, refuses it. And a node whose first row became known after its first edge was refused: it now has zeros until then.

**Test.** `regressions/test_times_of_input.py::test_a_row_holds_from_its_known_at_however_it_comes`.

**Cost.** An import of such a table reads it once more for every 16 million rows. That was not measured.
