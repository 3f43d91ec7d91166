# A feed that begins with rows without times goes idle

**Status:** open

**Found by.** A tester.

**How it showed.** A feed sent its accounts for longer than `idle_after`, and its payments were then late.

**Cause.** A feed that has never given a time holds nothing back after `idle_after`.

**Fix.** We counted such writes at first. A feed of logins alone then stopped the clock and the other feeds for good (`feed_without_times_stops_the_clock_and_the_other_feeds_for_ever`), so that was undone. The two feeds make the same first writes.

**Test.** Its script in `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.

**Cost.** None.
