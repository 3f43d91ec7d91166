# Adding `x` to a second type broke old pins

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Default reads of earlier epochs raised, and after a drop so did those of the live graph.

**Cause.** The default was the `x` of every type that had ever had one.

**Fix.** It is every `x` that the epoch has, and raises only if the last has been dropped.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
