# What the fixes since format 12 cost

The fixes are kept whatever they cost, and nothing was tuned. We ran `shoal bench --size M` at full load, plain and timed, alternating three times between 77ff45b1 and 9f8e2ac7 (format 13).

| medians | 77ff45b1 | 9f8e2ac7 | its worst run |
| --- | --- | --- | --- |
| batches a second, plain | 146 | 153 | 126 |
| batches a second, timed | 80 | 81 | not kept |
| a trainer's wait, p99, plain | 295 ms | 332 ms | 381 ms |
| a write's acknowledgement, p50, plain | 66 ms | 83 ms | 91 ms |
| the same, timed | 78 ms | 109 ms | 111 ms |

The worst plain run of 77ff45b1 had 130 batches a second, so that rate has not changed. Nor has memory. We did not look for the fix that delays writes.
