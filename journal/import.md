# The import pipeline

**The problem.** A billion edges must be imported on a small machine, and an import that takes hours must survive being killed.

**The decision.** Sort on disk, and make every step depend only on the graph, so that a second run or another machine builds the same files.

**The result.** A billion edges take 202 s and 2.1 GiB on 8 cores. An import can be resumed, or split over machines, with no shared state.

## Background

DistDGL took 136 s and 39 GB to prepare M, with the assignment given. We wanted L, ten times that, on
a machine of 8 cores, 16 GiB and about 25 GB of disk, when L's segments alone are 24 GB; and an import of hours
must survive a kill.

## Sort first

The first step numbers the nodes by ascending id and sorts the edges into lists on disk. It pays three times: the
partitioner gets a node's neighbors together, sorting by number gives the promised order of a list for nothing, and merging
repeats is dropping equal neighbors. We first meant to number nodes by their ids' hash, which makes the look-up
table smaller, but each list would then have been sorted again by id. A spilled entry takes 6 bytes on L and not 8,
which is 12 GB at the peak and not 16.

## One mechanism for four needs

Building takes any subset of the partitions. A small disk (waves), a resumed import (what the servers lack), a server
that lost its disk (one more round) and a split import (a share) are all that.

| how to resume, and to split | |
| --- | --- |
| A log of what was sent, in the importer (reasoned about) | It is wrong as soon as a server loses a disk, and lost with the importer's machine. |
| A coordinator that hands a plan to workers (reasoned about) | Partitions once, but needs shared storage and a protocol. |
| **Make every step a pure function, and name the result by a fingerprint** | No state to share. Every share repeats the partitioning. |

The fingerprint is of the contents (every id, row, edge and owner), not of names and dates, so copies of the files on
several machines agree. That costs one more read of the rows, 1.3 s of L's 202 from the generator and far more from an
object store. It is the same read that finds a ragged row before anything is sent. It also gave a strong test for
nothing: a graph imported from S3 and then from the generator must be taken for the same import.

Checkpoints are not synced. They have checksums, and a damaged one is made again.

## Where the time goes

| seconds, on a quiet machine | nodes | edges | sort | partition | scatter | build, send | in all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| M from Parquet, 16 cores, median of 3 | 0.3 | 1.6 | 0.5 | 5.3 | 0.6 | 4.8 | 13.7 |
| L, 8 cores, the better of 2 | 1.3 | 35.0 | 19.8 | 86.8 | 18.3 | 40.3 | 201.6 |

The first version met the goals of 60 s and 15 minutes four times over, so nothing was tuned. We had expected memory
to be the fight; L peaks at 2.1 GiB, because buffers beyond 64 MB were given no use. The kernel's cache does hold the
lists between passes, where there is room.

The importer sends all three copies itself. Forwarding between servers would take two thirds off its network, 160 s
for L at 450 MB/s, but needs a second upload path; shares do the same with none. Not built.

## A server with half the memory

We first emulated one, with `ulimit -m` and a script that kept paging out the colder half of each file. It was exact, and 39 times
slower, on a busy machine: the script also threw out pages that a kernel would have kept. A machine that really has half
is 7 times slower (`git show 429ff18:benchmarks/import/README.md`), so the script is gone.

## What went wrong

- A partition with no nodes has no files, so its upload had no chunk, and the server refused it. A test of
  `--assignment` that left one empty found it.
- The memory limit at first left out the coarse graph and each partition's directory, 33 bytes a node if there is one
  partition. Found by reading. M now peaks at 556 MiB (`flat`) and 616 MiB under a limit of 700.
- The estimate of a partition's size was 18% low for narrow rows. A test now holds it to the real files.
- With the first S3 server that we tried, `rclone serve s3`, ranged reads failed, because it did not mark its replies as
  partial. The tests use SeaweedFS.

## Two importers that send the same partition

Running PyG's multi-GPU example with `import_data` on every rank left a committed graph with a partition that never served. A second offer cleared the
upload's folder while the first importer's upload was being installed. Eight identical imports at once lost 3 to 10 of 64 partitions, in six runs of six. Shares never
send the same partition, so no test had done this. A server now runs the jobs on one partition's upload in turn.
