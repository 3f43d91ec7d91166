# The first file alone chose the type of the features

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** One file had float16 and a later one float32. With `--round` the graph became float16, and 40015 was stored as 40000.

**Cause.** The type was taken from the first row.

**Fix.** It is taken from every file that has rows.

**Test.** `test_input_values.py::test_the_type_of_the_features_is_chosen_by_all_files`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the case, and mixed bfloat16 with float32, float16 and integers, which all gave the right values in float32. A
column of Arrow's null type beside float16 columns now makes the graph float16, so `--fill-nulls 9999 --round` stores 10000, where it stored 9999 before.

That has since been mended, and the test has that case too.

Another tester reran the case of a column of nulls, which now passes.
