# One budget for memory and disk

Legal writes killed servers, because nothing was reserved before it was allocated. Now whatever is about to take room first gets a *promise* of it.

## The design

- **A promise covers one step.** `Budget::promise(disk, bytes, until)` gives one, and dropping it ends it. What the step leaves behind shows in the next measurement, and the promise counts as
  spent until then. Holding one charge for a request's whole life was rejected: the measurement would count the same bytes again, and half of the memory would be lost.
- **It tries before it refuses.** It measures afresh, makes the allocator give back what it keeps, and evicts rows. The refusal says what has the room: other requests, rows, the replicas, or nothing.
- **A stored part holds its room until it is applied.** Its gateway says when it will not be, and the catalog's fence ends the rest after a minute.
- **What is applied may still owe.** Checkpoints, compaction, a restart and tables that double take their room later. `Replica::owed` keeps it from counting as free.
- **A merge asks for the memory of its new stripes,** and writes leave room for the largest ([merging_a_hub_kills_every_replica](bugs/merging_a_hub_kills_every_replica.md)).
- **Small steps share an allowance of 16 MiB,** so that a full server still passes writes on and applies what it has stored. Parts that are applied keep their memory, so [they share it once](bugs/small_server_is_killed_by_larger_peers.md).
- **A refusal is final only if every server would give it.** A client sends copies of a write through several gateways, so a small gateway asks the others for their size first.

Ordinary reads share a sixteenth of the memory, for which the reserves leave room, and a larger one gets a promise ([reads_from_disk_pass_memory_limit](bugs/reads_from_disk_pass_memory_limit.md)).

Repairs are not charged yet. They can call `Budget::promise` as it is.

## What failed

At first a crowd of 96 writers got 18 of 480 writes through. Each write held room on one server and waited for another's until its deadline. Now such a write gives up
after 0.3 to 0.9 s, and a gateway with little memory admits fewer writes.

## What it costs

No format changes. Three new questions between servers, `Release`, `Capacity` and `Reserve`, are hints that an earlier release answers with an error. The estimates err on the high side,
so a server is full earlier than it was. While its memory is short, it compacts its lists about twice as often, and a small graph's far more often. A restart replays records of over 4 MiB on one thread at a time.

## How it is checked

`make pressure` runs `python/tests/regressions/pressure.py`. Three or five servers of 500 MiB, 1 GiB or 4 GiB, in control groups and with small disks, take random writes of up to 64 MiB and random reads, while one is killed and one is paused.
No server may die, all must restart within their limits, writes must resume once there is room, and exactly the acknowledged writes and perhaps those in doubt may be there. It is not in CI, since a run takes two minutes and gigabytes.

## What is not charged

HTTP/2's own buffers, and the memory in which the catalog's members hold the new nodes of a write that has no more than 131,072.
