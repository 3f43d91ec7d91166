# An unknown string failed a read while the catalog was down

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `missing="zeros"`, a read that named one unknown string waited for its whole timeout.

**Cause.** The first look-up asked the catalog whether the string was new.

**Fix.** It only guesses. The catalog is asked only if a node has the guessed id, and the table's replicas still lack the string.

**Test.** `test_strings.py::test_an_unknown_string_is_missing_while_the_catalog_has_no_majority`.

**Cost.** None.
