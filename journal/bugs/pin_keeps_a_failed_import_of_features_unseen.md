# A pin kept the rows of a failed `import_features`, and the status did not say so

**Status:** fixed

**Found by.** A tester.

**How it showed.** A replica held 100 MiB in place of 4, for a pin that was said to hold nothing.

**Cause.** A pin kept every group that its epoch stored, even a hidden one. The status counted only replaced rows.

**Fix.** A pin keeps only the groups that it shows, if they were added in format 13. The status counts a dropped group for each pin that shows it.

**Test.** `many_groups::a_pin_keeps_a_dropped_group_only_if_it_shows_it_and_then_says_so`.

**Cost.** None.
