# The example's scorer failed on an account's first payment

**Cause.** It read the account as of the day before.

**Fix.** A new account gets no neighbors and features of zero.

**Test.** `python/tests/test_examples.py`.
