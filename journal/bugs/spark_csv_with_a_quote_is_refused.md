# Spark's CSV was refused if a field had a quote

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One memo with `\"` stopped the import.

**Cause.** Spark escapes a quote with a backslash, and the standard doubles it.

**Fix.** A file that is valid as standard CSV is read so. Only one that is not, and has `\"` within quotes, is read in Spark's way, if that gets further. An option was rejected, since the default must work.

**Test.** `regressions/test_ordinary_tables.py`: `test_quotes_may_be_escaped_as_spark_does`.

**Cost.** Such a file is scanned up to twice.
