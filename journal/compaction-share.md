# Compaction's share, and why the soak was unhealthy

**The problem.** [The soak of H](soak.md#on-h) had never passed. Compaction ran behind the reads, fell behind on busy cores, and its backlog filled the memory until writes were refused.

**The decisions.**

- **Compaction gets half of a core** (`server/src/ports/share.rs`). It adds up how much longer it has waited for a core than it has run, by the kernel's own counts, and stops giving way to reads until that debt is paid. On idle cores nothing changes.
  At first it then went ahead of other programs too, where writes may, which `test_a_merge_that_writes_wait_for_does_not_give_way_to_other_programs` caught. It is now level with the reads there, so among many of those it can get less than half.
  A thread without privileges cannot raise its priority again, so the debt belongs to the process, and the next job starts ahead.
- **Writers slow down first** (`budget/brake.rs`). Once memory is short and a backlog holds much of it, writes may take what is left only at a rate that would make it last four seconds.
- **A slow read no longer makes a replica differ from its peers.** See below.

| option | why not |
| --- | --- |
| Always run ahead of the reads, and sleep to stay within a share | *Reasoned about.* It would slow compaction on idle cores, and make a reader's core slow during every merge. |
| A control group for the threads | It needs privileges that a server does not have. |
| A fixed delay for each write | *Reasoned about.* Its effect depends on how many writers there are. |

The first two were not measured apart, and only a unit test shows the brake settling: no run below came near enough to a full memory to be sure that it had acted.

## What a slow read did

With the first two changes the soak's memory was level, but the cluster was unhealthy in 12 of 53 samples. Replicas kept being replaced by copies of their peers.

A save of the nodes drops the idle ones, and so waited until no reader held a state from before the last checkpoint, whichever epoch it was reading. It gave up after half a second.
If the next order had arrived meanwhile, the applier dropped the work at its first failure, without a word in the log. The replica's files then differed from its peers'.

Now a state remembers the oldest epoch that was read through it, so only a reader of an epoch that has really expired holds up a save. And work that meets a slow reader is tried twenty times, since a read ends and a copy costs far more.
Rewrites of rows still wait for every reader of an earlier generation.

## The runs

`soak run --history --divisor 16`: three servers of 500 MiB and six unpaced trainers, all on **two cores** of a machine with a load of 50 to 150, with turnovers of 600 s. No limit of the verdict was changed.

| build | what happened |
| --- | --- |
| the share and the brake | It was stopped after 26 minutes, with its batches unchecked. Memory was level. The logs had 15 warnings of files that differ, and 12 of 53 samples were unhealthy. |
| also the fix for slow reads | It ran for the whole hour, through a kill and a wipe. No files differed, though work met a slow read 33 times. Only the 7 samples of the rebuild were unhealthy, of 120. The pin gave the same bytes at the end, and after all servers were killed. |

Both runs were made as root, while compaction could still go ahead of other programs. The soak was not repeated without that.
**The second run has no verdict:** recomputing its 7,330 batches had not ended when it was stopped, so neither their bytes nor their speed were judged.

In the second run a server's mean memory in turnovers 2 to 6 was 362, 376, 378, 347 and 382 MB, and its disk 2.18 to 2.30 GB.

## "The memory of server 0 is full"

`shoal check --long-history` [often failed](bugs/pin_lacks_nodes_in_a_long_history.md) on that warning. Its servers have 256 MiB, of which the graph may have 128. The forecast compared that with the whole resident size,
which also counts the program's own pages (30 MiB) and the batches that the trainers on the host share with it (26 MiB or more). In one run of the old build, 224 of 252 samples were over 128 MiB by that count, and 12 by private memory. That run passed.
The forecast now leaves those pages out. It also looks again every two seconds after a sample without room, and reports a full memory only after three more.

**The check has not passed since.** Both of its runs had two cores, on a machine with a load of 150. Neither showed the warning, but in both a drain took over the minute that is allowed.
A copy of 45 MB in 147 files took 28 to 39 s. Its files are copied one after another, each in several jobs that run behind the reads and have no share of a core. The old build's one run had four cores and a third of that load, so they do not compare.

## A lost server

The partitions of a lost keeper went to the next replica in turn, which could be one server for all of them. Now each has a *deputy*, chosen by the same matching as the keepers, so they spread over the peers and no other partition changes hands.
That needs several partitions for each server, and the import's default is still at most one. Its gain on H was not measured.

A server that returns still takes reads before it has its slices. It learns what to load only from the reads that it gets, so loading first needs a peer to tell it what is hot. That was not built, and nor was copying the slices first.

A drain in `shoal check --long-history --seed 2` took over 60 s on two crowded cores, since copies go file by file behind the reads. Commit 0c3d9ca8 gives them the share of compaction. It is untested, and was not adopted.
