# After `max_steps` at an epoch's end, a resumed Lightning run makes a stray step

**Status:** fixed

**Found by.** A tester.

**How it showed.** The resumed run made an epoch of one step, and so trained on one batch twice.

**Cause.** Lightning goes on with the epoch that has ended. It does so with any loader.

**Fix.** When Lightning sets the loader's epoch, the loader has it begin a new one (`torch/_lightning.py`).

**Test.** `check_uneven_runs` in `python/tests/test_lightning.py`, which fails without the fix.

**Cost.** The loader depends on more of Lightning's loop.
