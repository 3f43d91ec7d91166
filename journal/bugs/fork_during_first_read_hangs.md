# A child that was forked during its parent's first call hung

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** In about 5% of such processes, the first call of the child never ended.

**Cause.** Another thread was setting up a global, whose lock the child then found held: the fork handlers, the size of memory, PyO3's names of fields and types
of exceptions, and NumPy's modules that are imported on first use.

**Fix.** `import shoal` sets them up, and the rest need no lock.

**Test.** `python/tests/regressions/test_deadlines.py::test_a_child_that_is_forked_during_a_first_call_can_make_calls` and
`test_no_call_imports_a_module_whose_lock_a_forked_child_would_wait_for`, which both fail at 3343da7.

**Cost.** `import shoal` also imports `numpy.ma` and `numpy.random`.

**Review.** An independent review ran the original script again and read the change. The test of imports is as strict as before: all that `numpy.random` adds
outside NumPy and the standard library is Cython's runtime.
