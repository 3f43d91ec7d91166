# `degree`, `owner` and `ids` hid their lag

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With a lag of seven seconds they gave no warning, and ignored `max_lag`.

**Cause.** Only batches and rows carried their lag, and each call checked it for itself.

**Fix.** Every answer about the live graph must implement `Answer`, and leaves through `Client::hand_over`. That checks `max_lag`, and tells the bindings, which
warn in one place. A snapshot of the newest epoch passes the same check when it is taken. So does an `UnknownNode` that the catalog could not confirm.

**Test.** `python/tests/regressions/test_freshness.py`: `test_every_read_reports_its_lag`, whose list `test_no_call_is_left_out` keeps complete. Without the fix
there is no warning.

**Cost.** An unknown string id costs one more call.

**Review.** An independent review played the script, ran the test, and read the client's calls for one that passes by the check. It found none. It wrote no further variant.
