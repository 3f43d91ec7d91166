# A running writer filled a replaced group with the old columns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Arrays in the order [amount, count] were stored in a group with [count, amount].

**Cause.** Python hid the server's refusal, and sent the same bytes for the new group.

**Fix.** A connection remembers the columns that its program has been told of: as it connected, by `add_features` or by `feature_names`. Bare arrays are refused while the group has others, however often they are sent.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
