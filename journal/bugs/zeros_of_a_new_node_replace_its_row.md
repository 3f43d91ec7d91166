# In a sequence, a new node's zeros replaced its row

**Status:** fixed

**Found by.** The seeded test of sequences, at seed 202, before a release had it.

**How it showed.** A sequence with `create_missing` had an account's login without a time, then its row, and then its payment. From the payment on, the account had zeros.

**Cause.** The gateway gave the node's zeros the time of its first edge that has one. The login created it sooner, and the zeros were then stored as an ordinary row.

**Fix.** They are marked, and left out unless they are the node's first row.

**Test.** `regressions/test_dating.py::test_the_zeros_of_a_new_node_replace_no_row_of_its_sequence`.

**Cost.** None.
