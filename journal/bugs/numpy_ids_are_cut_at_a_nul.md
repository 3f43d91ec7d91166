# NumPy strings were cut at a NUL

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** `import_graph` made one node of `bank\0alice` and `bank\0bob`.

**Cause.** Arrow ends each fixed-width NumPy string at its first NUL.

**Fix.** `python/shoal/_tables.py` converts such arrays through Python strings.

**Test.** `python/tests/regressions/test_input_values.py`: `test_a_numpy_string_keeps_what_follows_a_nul`. Without the fix the graph has two nodes for three.

**Cost.** A column of NumPy strings is held as Python strings while it is written.

**Review.** An independent review tried a list of NumPy's strings and a pandas frame made of them, and found nothing.
