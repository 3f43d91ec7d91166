# A loader with `time_slice` got every server killed if a few edges were very old

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Three servers of 400 MiB held a month of payments and 1,000 from the years before. One loader got them killed, one after another.

**Cause.** An excerpt of a segment was priced as if its entries were spread evenly over its times, which gave 2% of the truth. The copy then took whatever there was.

**Fix.** Before an excerpt is made or trimmed, its entries are counted in the segment's tally, and room is taken for that count (`Excerpt::count_new_bytes`). If there is none, nothing is copied.
The segment remembers the counts, and later plans interpolate between them. Counting in the plan itself was rejected: it prices every shelf at every tick, including those that it never loads.
Whole segments had a similar hole. They were loaded up to the replica's share, even while another replica still held that memory. They now also keep to what was last measured as free.

**Test.** `crates/graph/tests/uneven.rs`: `a_few_old_edges_do_not_make_a_slice_of_lists_outgrow_its_room` and `no_segment_is_loaded_into_memory_that_another_replica_still_holds`.

**Cost.** A binary search of the tally for each new end of an excerpt. A slice that is much sparser than its segment is still priced too high until one near it has been counted, and may be read from disk although it would fit.
