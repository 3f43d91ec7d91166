# An ingest dated a day's rows by the fastest feed

**Status:** fixed

**Found by.** A tester.

**How it showed.** Beside a feed that was ahead, rows without a time got that feed's time. So did new nodes' first rows, which left zeros at their first payments.

**Cause.** The ingest sends sequences, in which every row without a `row_time` followed the graph's latest time.

**Fix.** The ingest gives such rows the time of the run's last record as their `row_known_at`, and the gateway keeps that. Earlier ingests sent that field for labels too, so the request says which meaning it has (`known_at_dates_rows`).
A line without a time now goes out with none, and the gateway dates it.

**Test.** `regressions/test_dating.py`: `test_an_ingest_dates_rows_by_its_own_edges_beside_a_faster_feed`.
