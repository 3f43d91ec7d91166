# Rows that have waited for the clock stay in memory for the retention time

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** Two feeds took turns with writes of 4 MB, and a server of 400 MiB soon refused them. In format 12 it takes them all.

**Cause.** Earlier epochs read such a row from the waitlist, which cannot go to disk. So memory grows by the rate of rows times the retention time.

**What is left.** Those epochs should read the stored version once there is one. The store must then keep it for them, even if a later row of its step hides it. This was not built. It is the price of not losing a slower feed's rows, and costs only time.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
