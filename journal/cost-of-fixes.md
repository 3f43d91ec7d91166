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

We measured again at 1ce3f474 (format 14, with [a design that was then undone](gaps.md)), plain only, with phases of ten seconds. All 16,696 batches were right.

| medians | 77ff45b1 | 1ce3f474 | its worst run |
| --- | --- | --- | --- |
| batches a second | 149 | 149 | 144 |
| a trainer's wait, p99 | 227 ms | 207 ms | 213 ms |
| a write's acknowledgement, p50 | 65 ms | 69 ms | 70 ms |
| the servers' memory | 12.6 GB | 13.6 GB | 13.7 GB |
| the trainers' memory, in the phase `waits` | 5.3 GB | 6.3 GB | 6.4 GB |

Each rise in memory showed in only one of the two phases, and is not explained.

The last measurement was at 4c4ddce9, plain and timed, in the same way. All 26,498 batches were right.

| medians | 77ff45b1 | its worst run | 4c4ddce9 | its worst run |
| --- | --- | --- | --- | --- |
| batches a second, plain | 154 | 144 | 154 | 152 |
| batches a second, timed | 88 | 83 | 83 | 75 |
| a write's acknowledgement, p99, plain | 110 ms | 111 ms | 114 ms | 118 ms |
| the same, p50, timed | 77 ms | 95 ms | 102 ms | 108 ms |
| the same, p99, timed | 223 ms | 265 ms | 270 ms | 380 ms |
| the servers' memory, plain | 12.4 GB | 13.0 GB | 13.4 GB | 13.8 GB |
| the servers' memory, timed | 35.6 GB | 35.7 GB | 35.2 GB | 35.6 GB |
| the trainers' memory, in the phase `waits` | 5.0 GB | 5.3 GB | 6.2 GB | 6.3 GB |

The timed runs' ranges overlap, and each commit's slowest one waited long for its host's cores. But timed writes were slower in the first measurement too, by about as much, so that cost is probably real. The two rises in memory repeated.
