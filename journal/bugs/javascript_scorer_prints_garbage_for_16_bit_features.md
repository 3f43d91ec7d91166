# The JavaScript scorer printed garbage for 16-bit features

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It printed half as many numbers as there were features, none of which was in the graph.

**Cause.** It read every row as float32.

**Fix.** It reads each type that `FeatureRows.dtype` can name. Its page says which graphs it is for.

**Test.** `regressions/test_programs_of_the_manual.py`: `test_the_scorer_in_javascript_reads_every_value_of_a_narrow_type`.

**Cost.** None.
