# Finding a time in a list

**The problem.** A draw as of a time searches its list twice. Each search read the list's first cache line, then its last, and only then guessed. A loop of unpredictable length counted each line. That took 17 ms of CPU a batch, and more in waits for memory.

**The decision.** The first guess assumes that the list spans the times of its stripe, which costs no read. A step counts eight entries around its guess without a branch. If a step comes little closer, the next reads the list's end,
which catches a node that was active only briefly.

| CPU ns a node, drawing 5 within a window | before | now |
| --- | --- | --- |
| about 32 entries a list | 399, 381 | 282, 286 |
| 240 | 484, 488 | 229, 364 |
| 1,440 | 702, 635 | 421, 437 |

Those are two alternating runs of `cargo bench --bench kernels -- timed` on a very busy machine, with times spread evenly at random. Lists with bunched times were tested for their number of steps, and not timed.

An earlier prototype only scanned short lists with AVX-512, and gained 3% of a batch. It kept the two reads of the ends, and those were the cost.
