# A dropped group was reported as not dropped

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `drop_features` raised `Unavailable` after its commit.

**Cause.** It then asked for the schema, twice, and passed on that error.

**Fix.** The reply carries the schema. `set_feeds` had the same mistake, and now says that it is in doubt.

**Test.** Only the review's script, which needs a proxy that stalls between two calls. The second call no longer exists.

**Cost.** None.
