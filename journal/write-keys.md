# The keys of an hour's writes

**The problem.** A write that is sent again within an hour must apply once, so the catalog keeps its key. The table was one map with a cap.
One busy writer could fill it and shut out the rest, and every snapshot wrote all of it while the catalog waited.

**The decision.** Keys go into segments. A snapshot seals the open one, a sealed segment is saved once, and it is dropped whole when its
last key expires. There is no cap on keys. The leader commits at most 40,000 writes a second, in order of arrival, and that bounds the table.

**The result.** `cargo run -p shoal-catalog --example keys` applies 20,000 writes a second for 75 simulated minutes. None is refused.
The table levels off at 1,738 MB, or 22 bytes a key, and a snapshot writes about 50 MB, where the whole table would be over a gigabyte.

**What that does not show.** The example drives the catalog's state alone, with no network, disks or replicas. It ran on a busy machine, so we
quote none of its times. The log of recent epochs is still encoded in line with each snapshot, and it grows while a replica lags.

## Options

| option | why not |
| --- | --- |
| A higher cap | Whoever reaches it still shuts out the rest, for up to an hour. |
| A quota for each writer | A writer has no identity that outlives its process. |
| One file, written whole in the background | Each member would write 1.25 GB every 100 s. |
| A sharded hash table | It has to be rebuilt at every start and after every transfer. |
