# An edge without a time does not create its node before a row of the same write

**Status:** fixed

**Found by.** A tester.

**How it showed.** A login was known at 10, and its new account had a row at 20. In one write the account was created at 20, and in two at 10. No read sees an edge too early.

**Cause.** `Births::settle` passed over an edge without a time beside a dated row, even one that has a `known_at`.

**Fix.** From format 14 on, [a part says which dates the writer gave](known_at_in_a_sequence_follows_the_fastest_feed.md), and such an edge creates its nodes as one with a time does.
That also mends a new node's row without a time, which got the `known_at` of its write's last edge in place of its own first.

**Test.** `regressions/test_dating.py`: `test_an_edge_with_a_known_at_creates_its_node_before_its_row` and `test_a_new_nodes_undated_row_gets_the_known_at_of_its_first_edge`.

**Cost.** None beyond that of the other fix.
