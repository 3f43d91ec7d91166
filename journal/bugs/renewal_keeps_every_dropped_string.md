# A renewal kept every dropped string

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The imported export had 22 strings. Once the feed had been read again from its start, as the procedure says, the new graph had all 10,000 of the old
one.

**Cause.** An ingest recorded the strings of every record that it read, also of those that it then passed over.

**Fix.** Until it has passed over those, it only looks strings up. One that has no id gets [a stand-in](full_window_ignores_an_ingest_of_new_strings.md), and then,
for the digest, the id that it would get, which is the one that it had.

**Test.** `python/tests/regressions/test_renewals.py::test_a_feed_that_is_read_again_brings_back_no_dropped_string`.

**Cost.** Such strings are looked up twice.

**Review.** A tester who had not seen the fix made ten renewals under kills, and the strings were shed each time. The tester found that the feed is refused if two shed
strings had the same hash, since the second then had another id than it would get. That had worked before the fix.
It is [fixed](renewed_feed_stops_at_shed_colliding_strings.md).
