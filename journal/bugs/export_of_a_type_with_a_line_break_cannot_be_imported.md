# The export of a type with a line break could not be imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `graph.toml` was not valid TOML.

**Cause.** The name was printed as a value, where a key was needed.

**Fix.** It is printed as a key.

**Test.** `regressions/test_whole_copies.py`: `test_a_type_with_a_line_break_is_copied`.

**Cost.** None.
