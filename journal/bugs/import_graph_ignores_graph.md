# `import_graph` ignored `graph=`

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** `import_graph(graph="next")` imported the graph `default`.

**Cause.** The default of `name` overwrote the option.

**Fix.** `graph=` names the graph as `name=` does, and two different names are refused. So is `cluster=`, which was overwritten in the same way.

**Test.** `python/tests/regressions/test_input_values.py`: `test_import_graph_takes_the_name_as_graph_too`. Without the fix there is no graph `next`.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
