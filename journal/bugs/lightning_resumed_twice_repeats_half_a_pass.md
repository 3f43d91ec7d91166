# A Lightning run that is resumed twice repeats part of a pass

**Status:** fixed

**Found by.** A tester.

**How it showed.** A job was resumed from a checkpoint at an epoch's last step, and later from the middle of an epoch. That epoch began again from its first seed, in silence.

**Cause.** After the first resume, Lightning does not count the next epoch as begun. Every later checkpoint then looks like an epoch's end, so no loader is given its state.

**Fix.** When Lightning sets the loader's epoch after a resume, the loader corrects those counters (`torch/_lightning.py`).

**Test.** `test_a_resumed_run_resumes_again` in `python/tests/test_lightning.py` resumes each run from the one before, at every step. It fails without the fix.

**Cost.** The loader depends on two more of Lightning's counters.
