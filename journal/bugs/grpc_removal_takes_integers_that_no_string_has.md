# gRPC acknowledged a removal between integers that no string has

**Status:** fixed

**Found by.** Reading, and then a test on real servers.

**How it showed.** In a graph whose string ids are digits, a gRPC removal gave them as integers. It was acknowledged, and removed nothing. Python refused the same.

**Cause.** Only a write that had some string went through the look-up that checks integers.

**Fix.** So does one that removes between integers, unless it sets `ids_have_names`. The first version stopped `shoal ingest --remove` at an unknown string, since that did not set it. Now it does, and the last release's is known by its bookmark.

**Test.** `regressions/test_strings.py`: `test_grpc_refuses_to_remove_between_integers_that_no_string_has`.

**Cost.** Such a write reads the table of strings first.
