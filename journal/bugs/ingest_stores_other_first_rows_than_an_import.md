# An ingest stored other first rows than an import

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After an export's table was reordered, a node kept the older of two rows with one time.

**Cause.** The ingest dropped `shoal_first_row`.

**Fix.** First rows sort before the others of their time. A group that an earlier release began keeps its order.

**Test.** `regressions/test_changing_folders.py`: `test_an_exports_first_row_leads_wherever_its_file_has_it`.

**Cost.** None.
