# A client of format 11 misread a graph whose window had changed

**Status:** fixed

**Found by.** A tester.

**How it showed.** It gave a pin the horizon of the present window, and raised `TimeExpired` for data that the pin held.

**Cause.** It does not know former rules.

**Fix.** Servers refuse it the graph's map, and tell it to upgrade. They do the same for rows in 8 bits, where it used to say that there was no graph. A client that is connected already keeps the old window until it next asks for the map.

**Test.** `test_rolling_upgrade.py::test_a_client_that_would_misread_a_changed_window_is_told_to_upgrade`.

**Cost.** Such clients must be upgraded even if they only write. The changelog says so.
