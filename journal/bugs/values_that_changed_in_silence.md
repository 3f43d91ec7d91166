# Three ways in which a value changed in silence

**Status:** fixed

**Found by.** An independent review.

| what happened | fix | test |
| --- | --- | --- |
| A write stored the gap of a left join in pandas as NaN, though an import refuses it as a null. | Both ask pandas what is missing. An array's NaN is still stored. | `regressions/test_ordinary_tables.py` |
| PySpark's rows were taken by position, so the spend was stored as the age. | They are matched by their fields. The test has a stand-in for PySpark's class. | the same |
| A loader with `dtype="float16"` gave infinity for 70,000. | It gave the `ClampWarning` that 8 bits give. That was no fix, and the servers now [clamp](float16_gives_a_scorer_infinity_without_a_warning.md). | `test_dtype.py` |
