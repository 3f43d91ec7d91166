# Changing the window and the row step of a live graph

**The problem.** Both were fixed by the import, and they decide what a history costs. Correcting either meant a renewal, which by our estimate takes days at 90 days of history.

**The decision.** The schema keeps its present rules, and a list of those that each change replaced. A change is an epoch, and reaches replicas and clients as a change to a group does.
No file is rewritten for it. Two promises decided the rest: a pin keeps what it held, and nothing before the clock ever changes.

- **A window holds from an epoch.** The horizon is a function of the epoch and its clock, and never goes back. So to everything that expires data, a shorter window looks like a jump of the clock, and a longer one like a pause.
- **A step holds from a time,** the end of the last step that anything has been written to. So the steps are the same at every epoch, and no stored version changes its step. The catalog must know the latest time of any row for that,
  and rows that are imported into a hidden group move no clock. So a gateway now reports those first.

| option | why not |
| --- | --- |
| A window that holds from the next move of the clock | *Reasoned about.* The horizon would stay a function of the clock alone, and nothing else would change. But on an idle graph a shorter window would free nothing. |
| Moving the clock by one to make that immediate | *Reasoned about.* With times in days, the rest of today's writes would be late. |
| A new step from the latest time on, cutting the present step short | *Reasoned about.* A read at an old pin, as of a time after its clock, would change. |
| Thinning old versions when the step grows | *Reasoned about.* It changes batches that were promised to stay. |
| Removing a window | *Reasoned about.* The horizon must stay, so every table needs its counts of expiry anyway. A very long window does the same. |

**Clients are the trap.** A client names a version by its step, so one that missed a change to a shorter step would take two rows for one. Every read as of a time first asks for the clock, and a server refuses that call
unless the schema that it has just offered has the epoch's rules. Clients of format 11 never look at later rules, so their reads as of a time are refused.

**Tests.** The random histories of a replica change both rules among restarts, pins and sealing. The oracle works the rules out for itself, and `shoal check --long-history` changes them every few seconds under faults.
Its first run with types reported 972 violations. They were the checker's: it knew relations by their middle names, and two are called `pays`.
Its second run reported two reads of rows that should have expired. The oracle took the earliest of the relations' horizons for the rows', and the service takes the horizon of the longest window. Those differ after a short window has become the longest.
No document said which was meant, and the service's keeps more, so that is now documented and the oracle has it.

## Found afterwards

| bug | fix |
| --- | --- |
| An export named the shortest step, so after a change from 7 to 30 its copy lost versions. | It names their greatest common divisor. |
| A swap undid a change that was made after the export. | The change counts as a write without a bookmark. |
| A first window lowered a `--max-jump` that had been turned off. | It stays off. |
| A change of the step alters earlier epochs, if a group was backfilled before version 12 with rows after the clock's step. | **Open.** The catalog does not know those rows' times. |
