# Counts in uint16 became other numbers in a float32 graph

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 500 was stored as 9e-38.

**Cause.** A list of uint16 was always taken for the bits of bfloat16.

**Fix.** It is taken so only for a group of bfloat16, or in an export. For other floats it is refused. Taking it for counts would have changed, in silence, what a program gets that follows the documents.

**Test.** `regressions/test_ordinary_tables.py`: `test_counts_in_uint16_are_not_taken_for_bits`.

**Cost.** Such a column must be written as int32 or float32.
