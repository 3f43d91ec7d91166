# Expiry listed a whole backup in memory, and listings were trusted too far

**Status:** fixed

**Found by.** An independent review.

**How it showed.** By reading. With 64 workers and `--keep 30d`, the follower would have held 100 million names, and deleted one with each request. The library leaves out of a folder's listing any file that it cannot look at, so one error of NFS could hide a base whose files were then deleted. And a store that lists in no order could show a false gap.

**Cause.** Expiry listed every folder before it decided, and all listings went through the library.

**Fix.** The log is listed only up to the first revision that is kept, and is deleted in batches meanwhile. Files are decided for one partition at a time. Folders are listed directly, and any error but absence is returned. A listing ends early only once it has been in order for 2,500 further names, and one of the log that shows a gap is repeated.

**Test.** `backup/src/store/tests.rs`: `expiry_lists_little_beyond_what_it_deletes` and `a_file_that_cannot_be_looked_at_is_not_taken_to_be_absent`.

**Cost.** A listing that ends early reads three more pages.
