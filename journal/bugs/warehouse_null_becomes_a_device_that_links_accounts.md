# A warehouse's null became a node

**Status:** fixed

**Found by.** A tester.

**How it showed.** All accounts with an unknown device shared the device `\N`.

**Cause.** Only an empty CSV field was a null.

**Fix.** An unquoted `\N` is one too. Words such as `NULL` and `NA` stay strings, since they are real names and codes.

**Test.** `regressions/test_ambiguous_input.py`: `test_a_warehouses_null_is_no_id_unless_it_is_quoted`.

**Cost.** An id that really is `\N` must be quoted.
