# A compressed write was in doubt for ever

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A channel with gzip got UNIMPLEMENTED without a `Failure`, and so sent its write again without end.

**Cause.** The server took no compression.

**Fix.** The server unpacks gzip before gRPC's decoder sees the message, and refuses any other compression with a `Failure`. tonic's own gzip was rejected on reading it: it unpacks after a call has been charged by its packed length, up to one limit for all calls, so a reader's few kilobytes could take over 100 MB. gzip ends with its true length, by which the message is checked and charged.

**Test.** `regressions/test_compression.py`, and a unit test in `server/src/gzip.rs`.

**Cost.** None for plain calls.
