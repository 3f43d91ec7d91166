# One damaged log stopped the whole upgraded cluster

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One of three servers exited during the conversion from format 10, and the others waited for it for ever.

**Cause.** Damage ended the start, since only the old release can piece old logs together.

**Fix.** The server waits until all others answer in the new format, or the catalog works without it. It then renames its `catalog`, converts the rest, and rejoins as a member that lost its log. Doing so at once was rejected: with all logs damaged it would close the only way to mend them.

**Test.** `test_one_damaged_log_is_set_aside`, in `make test-old-releases`.

**Cost.** None.
