# A group's name could rewrite the operator's status

**Status:** fixed

**Found by.** A tester.

**How it showed.** A writer named a group with escape sequences.

**Cause.** `shoal status` printed it raw.

**Fix.** All text that the commands lay out has its control characters escaped. So has every field of a log line, and a command's error but for its line breaks.

**Test.** `control_characters_stay_text`, and `regressions/test_signals.py`.

**Cost.** None.
