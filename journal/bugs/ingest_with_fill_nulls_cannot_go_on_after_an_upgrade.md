# An ingest with `--fill-nulls` could not go on after an upgrade

**Status:** fixed

**Found by.** A tester, in the first form of the fixes to NaN and to `--round`.

**How it showed.** A finished file with a NaN was said to have changed, whatever the options.

**Cause.** Its digest was of the values as the earlier release had stored them.

**Fix.** If a finished file differs, and an earlier release began the ingest, the files are read by the earlier rules, with a warning. Lines that are written already are not refused.

**Test.** None in the repository, since it takes the earlier release's program.

**Cost.** New files follow the earlier rules until those finished ones are deleted.
