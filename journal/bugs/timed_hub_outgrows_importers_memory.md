# A hub with times outgrew the importer's memory

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It took eight times the documented bytes for each entry.

**Cause.** A list was held whole, in three forms.

**Fix.** A long list is sorted in runs on disk, and written in parts.

**Test.** `regressions/test_importer_limits.py`: `test_a_long_list_with_times_is_sorted_on_disk`.

**Cost.** Such a list is written to scratch disk once more.
