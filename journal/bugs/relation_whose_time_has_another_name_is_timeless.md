# A relation whose time had another name had no times

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A batch as of January held a device that was first used in June.

**Cause.** One `time=` serves every table that has that column, and nothing asked about the others.

**Fix.** In a graph with times, a relation or an `import_features` with unused timestamps and no time is refused, unless it is named as `timeless`. Text counts if any of its first thousand values is a timestamp. At first only the very first counted, and a tester made that an empty string. Times that are integers cannot be told from other numbers. A graph also remembers whether its times had a zone, and then refuses a `datetime` without one.

**Test.** `regressions/test_times_of_input.py::test_a_relation_with_unused_timestamps_needs_a_choice`, and the three after it.

**Cost.** None.
