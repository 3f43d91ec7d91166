# An edge without a time does not create its node before a row of the same write

**Status:** open

**Found by.** A tester.

**How it showed.** A login was known at 10, and its new account had a row at 20. In one write the account was created at 20, and in two at 10. No read sees an edge too early.

**Cause.** `Births::settle` passes over an edge without a time beside a dated row, even one that has a `known_at`.

**What is left.** A part must say which dates the writer gave. That has not been tried.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
