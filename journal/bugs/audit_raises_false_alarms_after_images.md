# The audit called right answers wrong after disk images went back

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** On a busy machine, `tools/audit/run.py` ended with status 1 in three runs of four with disk images: `--seed 3113 --only restores`, `--seed 3125 --only stragglers` and `--seed 3127 --only undeclared`. Every answer equalled the model.

**Cause.** `tools/audit/histories.py` assumed three things that are only likely.

- Every client sees an epoch that will be lost within 3 s of the backup. A starved one had not, so it was in both histories, and rightly went on.
- The backup holds only writes that were acknowledged before it. It also holds those that had committed, and whose acknowledgements the kill delayed.
- The history has a new name as soon as the images are back. It gets one only from `shoal restore`, some seconds later.

**Fix.** After a backup the scenario makes one more write, and waits until every client has been answered at that epoch or a later one. So every old client must still fail, with no new exception.
The one exception that there was, for a snapshot that is unpickled at an epoch of both histories, now finds the last such epoch from the marks of the writes that survived. After images it also holds for calls that began before `shoal restore` returned.
Such an answer is still compared with the model. No limit, seed or fault has changed.

**Test.** `corruptions` keeps its seven records and has five more, each a small change to an answer that is allowed: at the first lost epoch, from a snapshot that was not unpickled, after copies in place of images, just after `shoal restore`, and with wrong bytes.
All twelve are noticed in `--only restores`. The second and third alarms were made by hand in the records of seeds 4013 and 4014: the old checker raises both, and the new one neither. The first needs a starved client, and was not made again.

**Cost.** None.

**Review.** An independent review read the change, and found the checker as strict for every true violation. Each wider exception is for an epoch that both histories hold, and the answer is still compared with the model. The wait adds one write, and excuses no call.
