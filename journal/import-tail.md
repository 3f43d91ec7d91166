# The tail of an import

**The problem.** [Three billion nodes took 1,531 s](import-at-full-size.md), and would have taken 410 s had each stage ended with its median worker and had refinement been capped. Task `n` always ran on worker `n` modulo their number,
since that was how everyone knew where its files were.

**The decision.** The importer keeps a table of which worker holds which file, so any task can run anywhere, or twice. Slow workers are dealt less, and idle ones take or repeat their tasks.

**The result.** With two of 16 workers at a quarter of their speed, an import takes 1.14 times as long as with none. Before, it took 1.89 times as long ([the runs](../benchmarks/import/README.md#slow-workers)). The lost CPU alone would make it 1.10.
Nothing has been run on separate machines since.

## It was not only slow machines

We had blamed the hypervisor for all of the tail. But the last worker of the full run repeats with the *round* of a pass: worker 158 was last in the third round of all six passes of clustering, and in no other round.
By the hash of its id, the node with 200 million edges is in shard 2,708. That is in the third round, and on worker 158. The third largest hub is in the first round on worker 103, which was last there in five passes of six.
A hub grows with the graph, and a shard only with its square root, so the hub's shard is 11 times the mean at full size and about 3.5 times at an eighth. No repeat can shorten such a task.

So tasks now have sizes. The readers of the edges report the shards that they have sent most, a large task starts first, its worker's other tasks go elsewhere, and it does not make that worker look slow. Its runs are sorted on all cores.
Unit tests check the dealing. The gain was not measured, since no graph that fits here has such a shard.

## The options

| option | |
| --- | --- |
| Idle workers take waiting tasks. | Not enough alone. In a round at full size each core has one task, so none waits. |
| Idle workers repeat running tasks. | Not enough alone either. A repeat begins only after the usual task has ended, so every stage would take over twice the median. |
| Deal by each worker's pace. | It needs a stage to learn from, and misses a machine that slows down now. |
| **All three.** | The first slow stage is saved by the first two. A shard's lists move with its task, so later stages find it on a fast worker. They were measured only together. |
| Let a round begin before the last has ended. | *Reasoned about.* It hides jitter, but not a machine that is slow for minutes, and it changes what the partitioner sees. |

What took thought:

- **A stage does not wait for the loser.** That is called off, and its worker says when it is ready for the next stage. Until then the others take its share.
- **Deleting follows the table.** An order used to list the sets to delete, which a worker that misses a stage would never hear. Now a worker deletes what the table does not give it. That also clears away the losers' files.
  The first version did so before every stage, with a search for each folder's set. With 400 relations that was cubic, and a test ran out of its ten minutes.
  Such an import of 400 tiny relations still takes 4.6 to 6.4 s of CPU, where it took 2.5 to 3.0, since the table is saved after each stage.
- **Two builders must not upload one partition,** since each would spoil the other's offsets. The first to have built it gets leave to deliver.
- **The first bad row must still be the one that is named.** After a failure, the tasks with lower numbers run to their end.
- **Disk.** No worker takes on more than 1.5 times its share while the others can work, since the import plans with two thirds of the disk.

**One call to each peer.** The tasks that start together on a worker now fetch together, and one call covers both sets of labels. By arithmetic that is an eighth of the calls in a round at full size.
With 16 workers of two cores it gained nothing that shows: clustering took 2.0 to 2.1 s before, and 2.2 to 2.4 s after, since the first task now waits for its neighbor's bytes too.

## Reading through the input once

Every worker scanned each CSV file for its chunks, read ids of text to tell whether they are strings, and read a table with `known_at` for its overtaken rows. The importer now hands over what it found, filed under the files' versions.
The search for overtaken rows held 16 million rows at once, twice over, and read the table again for each further 16 million. It now reads it once, and divides it by node in a file.

The importer's peak was the coarse graph. The allocator kept what Rust had freed while METIS took more from another. The sampled edges are now listed once and in place, and the clusters are ordered after METIS and not beside it.

## What stands in the way

- **The hub's task.** It still receives and sends a label for each of its edges in every pass. The way out: treat a hub as a shard of its own. Its label is then one number, which the order can carry, and the neighbors in its
  own shard are a large enough sample to choose by. By the run's times that saves about 3 s in each of eight passes.
- **A lost disk still starts the plan over,** unless its worker held no file. To repeat only one stage takes a second copy of every file, which [costs more than it saves](import-at-full-size.md#a-lost-disk-still-restarts-the-plan).
  A worker that fails while its server stays up no longer does.
- **A slow server still takes its replicas,** and a partition is uploaded only once it is whole. An offer names each file's size and checksum first, so streaming needs another kind of staging on the servers.
- **Labels are still sent whole.** With four passes of clustering, of which the first two move most nodes, changes alone would save about half of those bytes. The receiver would need the last ones on its disk, 3 bytes for each end.
- **An export still runs on one machine.** Without times, each partition is one file, and could be written by a worker as a backup's share is. With times its records are sorted across all files, which takes a shuffle by ranges of time.
