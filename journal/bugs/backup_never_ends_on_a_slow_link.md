# A backup never ended on a slow link

**Status:** fixed

**Found by.** An independent review.

**How it showed.** At 40 Mbit/s, a base of 300 MB failed after 182 s, with 913 MB sent and 7 MB stored. It now takes 66 s.

**Cause.** Sixteen pieces of 16 MiB travelled at once, and the library gave each request 30 s.

**Fix.** The library's limit is lifted. Reads, listings and deletions fail after 30 s without progress. The library does not show an upload's progress, so a base has only as many bytes under way as the link has lately carried in a few seconds, and an upload that is late gets twice the time if the store still answers. Calls to a folder have such limits too, and a worker whose folder hangs ends, so that it no longer holds up a base.

**Test.** `backup/src/store/tests.rs`: `a_slow_upload_gets_more_time_and_fewer_go_together` and `a_call_that_hangs_fails`.

**Cost.** A base begins with four pieces under way, and has more once those have been quick.
