# An ingest of JSON stopped at a field that it does not use

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** A memo that was cut in the middle of an emoji stopped the feed at every run.

**Cause.** Every field was decoded. A huge number or deep nesting did the same.

**Fix.** A field is decoded only when it is asked for.

**Test.** `regressions/test_chosen_rows.py`: `test_nothing_in_an_unused_field_stops_a_feed`.

**Cost.** The fields that are used are scanned twice. That was not measured.
