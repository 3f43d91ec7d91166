# A labelled pair sees the first row of an end that its own payment created

**Status:** kept as the rule

**Found by.** An independent review.

**How it showed.** One write had a payment at 10 and rows for an old and a new account. A link loader reads as of 9, and got the old account's earlier row, but the new account's row from that write. If that row was computed from the payment, it leaks. No row is later than the pair's own time.

**Cause.** The new account has no earlier row, so the client fetches its first one.

**Fix.** Giving such an end zeros was built and undone. It passed this bug's test, and failed four cases of `test_first_rows.py` and `test_torch_time.py`, which check what docs/time.md promises. It changes the bytes of batches on pins. And it hides sound features: an import often creates each account at its first payment, with what was known when it signed up.

Zeros only from some epoch or upgrade on would make a batch as of a past time differ between epochs. Zeros only for rows that were dated by their edges need a mark that no stored row or export has. Until then, give such a row a `row_time` before the payment if it is sound, and otherwise write it after the payment, with `create_missing`.

**Decision.** The new end keeps its first row. That row is no later than the pair, a scorer sees it too, and zeros would tell the model which ends are new. No server can know how a row was computed.

**Test.** `regressions/test_first_rows.py::test_only_a_new_end_of_a_pair_has_the_row_of_its_payment`, which was an expected failure that wanted zeros.

**Cost.** None.
