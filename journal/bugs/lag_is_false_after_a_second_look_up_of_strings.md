# `lag` left out a second look-up of strings

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A read with `missing="zeros"` claimed a `lag` of 0.4 s, and lacked writes of 6.5 s before.

**Cause.** If an unknown string's id turned out to have a node, all the strings were looked up again, after the answer had got its `lag`.

**Fix.** Only those strings are looked up again, and that time is added. If the answer is then over `max_lag`, it is read again. Always reading again was not chosen, since that never ends while the nodes keep being created.

**Test.** `test_strings.py::test_the_lag_includes_a_second_look_up_of_strings`.

**Cost.** None.
