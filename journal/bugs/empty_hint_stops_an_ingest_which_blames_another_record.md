# An empty hint stopped an ingest, which blamed another record

**Status:** fixed

**Found by.** A tester.

**How it showed.** The run wrote nothing, and advised dropping its first record.

**Cause.** Empty strings were refused only when thousands of records' strings were stored together.

**Fix.** The readers take an empty hint for none, and refuse an empty id at its own record.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_empty_hint_is_none_and_an_empty_id_stops_at_its_record`.

**Cost.** None.
