# The loader: fetching ahead without going back

**The problem.** A loader fetches several batches at once, but must never return one from an older epoch than the one before.

**The decision.** Concurrent batches agree on their epochs as they choose them. One that is still out of order is fetched again.

**The result.** With eight batches in flight none was fetched twice, against 98% in the first design.

## Background

A loader keeps several batches in flight, and must hand them over in order, none from an older epoch
than the one before. Each call chooses its epoch from what the servers tell it in its first round, so two
calls begun a moment apart can choose in the wrong order.

## Three ways to keep the order, all built

The measure is the share of batches fetched twice (`stats["refetches"]`): 100,000 nodes on five servers,
batches of 256 seeds, a loop that takes them as fast as they come, and four writers that make a new epoch
about as often as a batch is drawn. The machine was badly overloaded, which makes races common, so these
are counts and not timings. 391 or 782 batches each.

| batches in flight | 2 | 4 | 8 |
| --- | --- | --- | --- |
| 1. fetch a late batch again, at the newest epoch | 2.0% | 91% | 98% |
| 2. fetch it again at the epoch of the one before | 1.5% | 5.8% | 8.4% |
| 3. the same, and calls agree on their epochs as they choose | 0 | 0 | 0 |

The first (commit a6ba5d9) rested on the guess that an inversion is rare and costs one batch. It is rare, but
it does not cost one batch: the batch fetched again is newer than all that wait behind it, so each of those
is fetched again too, and the loader never recovers. Every answer was right; only the counter showed it.
Commit 77b4fec replaced it with the second, and f6d8187 added the third: a call moves its choice to lie
between those of its neighbors, under a lock that is held for a look-up. The second remains underneath,
since a fault can still push a call back to an older epoch. A test now bounds the counter.

Only reasoned about:

- *Choose the epoch in a call of its own, then read exactly it.* One more round trip a batch, and a batch
  could no longer settle for an older epoch when the newest turns out not to be held widely enough.
- *Each call waits until the one before has chosen.* One stalled call would then use up the deadlines of
  all behind it.
- *Hand batches over in the order of their epochs.* Then a place in a pass would not be one number.

## A batch grows old in the queue

`lag` is as of hand-over. Fetching again every batch that had waited over 5 s would make a slow trainer
wait for each batch, which is what a loader is there to prevent. So such a batch is handed over with a
`LagWarning`, and only one over the user's own `max_lag` is fetched again: failing there would blame the
cluster for the loader's queue.

## How far ahead

A fixed depth of two cost a trainer a third of its batches: it made 80 a second, and 115 with four. Each batch in flight keeps about one core busy.

- *A larger fixed depth.* Eight batches of 256 floats are 3 GB, for each of a host's trainers. And with a step of one second, every batch would be eight
  seconds old, and give a `LagWarning`.
- *As deep as the cores and the memory allow.* That mends the first fault, but not the second. The size of a batch is also unknown until one has come.
- *Begin with two, and add one for each wait, within the cores and the memory.* This is what we do. A slow trainer never waits, so it stays at two.
  The depth falls again when batches have been in the queue for over a second, so that the waits of a fault are not remembered for ever.

Ranks that are each bound to cores of their own get too small a share, since it is divided by `LOCAL_WORLD_SIZE` again. They can pass `prefetch`.

At a depth of eight, a quarter of the trainer's CPU went into zeroing new arrays. The pool kept 24 idle mappings, a batch has four, and batches
finish in bursts. So it freed mappings that it then had to make again. A higher limit would keep that memory in every program that once held many batches.
A limit that the loader sets would not help threads that call `sample`. So the pool raises its own limit by one each time that it has to make a mapping like one that it freed.
The counts (`git show f4dec0a:benchmarks/training/new-arrays.txt`) fall to nearly none by the third pass at any depth, where they stayed at 6 to 54 in 100 batches.

## What is in Rust and what in Python

Rust has the threads, one for each batch in flight, so memory is bounded by `prefetch` and a lost majority
fails every waiting batch within one deadline. Python decides which seeds make a batch, as a pure function
of the arguments and the pass. So the whole state is two numbers, and an error, Ctrl-C, a `fork` and
`load_state_dict` are all mended by starting to fetch from them again.

On the Python side, one object plans a pass (`_plan.py`) and one fetches it (`_fetching.py`). Before, a single class did both, the loader for links overrode four of its methods, and the
PyTorch loaders read and set seven of its private members. Now the inputs are an object of their own, and the PyTorch loaders tell the plan only who the ranks are.

Worker processes, as in PyTorch, were not built: they would copy each 90 MB batch once more, to escape a GIL
that the client does not hold. Nor does a loader fetch across the end of a pass, which would save one batch's
wait a pass and break the rule that a pass starts from what `graph` has seen.

## Ranks fail together

Ranks meet a lost majority at different steps, because each holds a few batches already. One that still
has a batch would enter the gradient's all-reduce and get a transport error from its departed peer, or wait,
in place of our error. A collective inside the loader would hang every script that evaluates on rank 0
alone. So it is a visible wrapper, `in_step`.

## The epoch through PyG's interfaces

PyG's loaders call the sampler and then the feature store, perhaps in another process, and pass only the
tensor of node ids between them. Binding both to one snapshot would stop the graph from being live, and
expire after ten minutes. A "last epoch" kept in the store is wrong as soon as there are workers. So the
tensor carries the epoch as an attribute, which the sampler's output restores after pickling. That leans
on PyG passing the same tensor along; if it ever stops, the store raises an error, since it is asked
for `epoch` too, and does not quietly read the newest rows.

## A rank that aborted as it left

The test of a lost majority failed once: a rank printed its error and then died of SIGABRT. It did so again in 1 run of 24. The exception still
held the model, and the model held the process group. So `destroy_process_group` left gloo's two threads running, as `/proc` showed. Our reading is that
one of them was still freeing the last collective's tensors, which needs Python's lock, when Python shut down. The example now lets go of the model first, and
the threads end. Then 72 runs of 72 passed. The test is unchanged.

## Who splits the seeds

The loader used to read its rank when it was made, and always split its seeds. That was silently wrong twice. Under Lightning the process group
does not exist yet, so every rank got every seed. And PyG's examples split the seeds themselves, so with two ranks half were never seen.

- *Never split, as PyG does.* Then a script that relies on the loader repeats every seed, and `locality=True` has nothing to deal.
- *Compare the seeds with a collective.* A loader that one rank makes alone would hang, or worse, pair up with another rank's gradients.
- *Compare them through the process group's store.* This is what we do. Each rank publishes a digest and its 32 smallest hashes, without waiting,
  and reads the others' at first use. Equal seeds are split, disjoint ones are kept, and an overlap is an error. A sampler is judged by its first
  pass, so `DistributedSampler` needs no special case.

A loader that all ranks make but only rank 0 loops over would still see a share. So the end of a pass checks that the others have begun theirs.

## A loader on one rank

PyG's multi-node example makes its evaluation loaders on rank 0 alone, while the others wait in a barrier. Rank 0 then waited ten minutes for them to make the same loader, and failed.

- *Take all the seeds after a short timeout.* Ranks often start a minute apart, and then every rank would silently train on all the seeds.
- *Find out whether the others can still come.* This is what we do. A thread publishes each rank's count of collectives once a second. A rank that is ahead in that count, and lacks the loader,
  is waiting for this one, so waiting for it cannot end. A rank that has exited says nothing, so 30 seconds of silence count too. Saying goodbye at exit would be quicker, but the store may have ended with rank 0 by then.

The lone rank then withdraws its loader, so that later ones are matched correctly. If the other ranks have an equal loader at another place in their order, that is an error, since it would repeat seeds.
The count is private in PyTorch, and has been tried with gloo only. Without it, and if the others have made no loader at all, the ten minutes still apply. The same statuses say which rank holds up a collective, and carry `loader.stats`.

## Repeated seeds

The servers see each seed once. Python then copies the repeated seeds and their first-hop edges, which costs a copy of `x` in those batches only.
Drawing each copy anew would need another draw function, and [the one that we have](../docs/draw.md) must never change.

## A pinned pass

A loader on a pin gave other passes as the live graph moved on. It asked the live graph for its seeds' partitions. Its negatives were ordered by when they were
created, which below the horizon depended on what compaction had pruned. It dropped unknown negatives only as it met them, so a resumed pass differed. And a string
could get its id after the pin. Now `owner` and `community` are reads like any other, `created` gives one value for everything up to the horizon, and a loader on a
snapshot looks up all of its negatives and strings at the start. `test_pinned.py` compares passes before and after the whole window has turned over.

## A `Data` that is not the graph

Comparing the numbers of edges is not enough. A `Data` lists an undirected edge twice, so a training split of one half has exactly as many edges as the whole
graph. The loader compares every node's degree, which costs one read of 8 bytes a node, for a graph that is small enough to be in the trainer's memory already.
