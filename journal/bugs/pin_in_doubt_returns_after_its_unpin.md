# A pin that arrived late undid an acknowledged unpin

**Status:** fixed

**Found by.** A tester.

**How it showed.** `pin` raised `WriteInDoubt`, the job cleaned up with `unpin`, and the pin then appeared.

**Cause.** Of the changes that name the version which their caller knew, pins had been left out, and the unpin of an absent pin was not noted.

**Fix.** There are no exceptions any more.

**Test.** `late_changes::a_late_pin_does_not_return_after_its_unpin`.
