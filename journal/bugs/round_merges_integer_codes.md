# `--round` merged integer codes

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Three card numbers became one float32.

**Cause.** `--round`, which nearly every file with a decimal needs, excused integers too.

**Fix.** As in `graph.write`, an integer is stored exactly or refused, in every type.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_rounding_leaves_integers_exact`.

**Cost.** Counts that are to be rounded must be written as floats. An ingest that an earlier release began reads its finished input as that did, and says so.
