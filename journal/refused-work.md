# Setting aside the work on removing, erasing, weights and backups

That work failed CI three times, and had wrong answers of its own. Meanwhile an independent review found over a hundred bugs in what had been released.
To fix those on top of 30,000 unreleased lines would have tied every fix to that work's fate.

So it is kept as commit 76a730e9, and commit 28a4ac60 puts the tree back to 77ff45b1. Only fixes are taken from it.
