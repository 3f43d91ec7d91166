# A group's name could rewrite the operator's status

**Status:** fixed

**Found by.** A tester.

**How it showed.** A writer named a group with escape sequences.

**Cause.** `shoal status` printed it raw.

**Fix.** All text that the commands lay out has its control characters escaped. Logs and error messages have not been searched for the same.

**Test.** `control_characters_stay_text`.

**Cost.** None.
