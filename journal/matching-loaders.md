# Loaders are matched by what they hold

**The problem.** Each rank's nth loader was compared with the nth of every other. One loader more on rank 0 thus paired training with validation, which passed for a split, and every rank trained on all seeds.
And a rank that had heard nothing for 30 seconds took all the seeds, so a slow start decided who trained on what. Each fix added a key by which a later rank raised, and each had a sibling.

**The decision.** Only loaders with the same seeds and arguments share, wherever they stand among a rank's loaders. A loader without such a twin keeps its seeds once it is known that no twin can be made first:

- the other rank waits at the first use of a loader that has no twin either, as both do if the script has split the seeds, and it has made at least as many such loaders before;
- or it waits for this rank at the end of a pass;
- or it is in a collective, and PyTorch's count shows that this rank has not begun that one;
- or it has said that it is leaving.

A twin that is made afterwards raises. Time decides only when a wait ends in an error.

## The options

| option | result |
| --- | --- |
| Keep the seeds as soon as every other rank has made any loader without a twin. | Not built. That loader may be rank 0's own, with the twin a millisecond behind, so a sound script would fail now and then. |
| Make every lone loader raise. | Not built. PyG's examples evaluate on rank 0 alone, and the manual promises that they run. |
| Take the count of collectives as proof by itself. | gloo counts sends and receives too. After one `monitored_barrier` of three ranks, rank 0 was two ahead for good. So a rank must also be seen inside a collective. One sign alone gives an error after 30 seconds. |
| Count collectives with `register_pre_hook`. | Not built. It would run Python in each of DDP's collectives, and the ranks would begin to count at different ones. |
| At the end of a pass, wait for every live rank, and not only five seconds for one that has begun the same loop. | Built and undone. `test_a_dead_rank_hangs_no_other` needs a rank to finish while another stands in mid-loop. A rank that is seen in a collective is now waited for. |
| Let both ranks go on whenever both wait at loaders without twins. | [A tester broke it](bugs/len_of_a_split_loader_on_rank_0_breaks_the_next_shared_loader.md) with one `len` on rank 0. |
| Let a loader that was refused, or kept its own seeds, still count among its equals. | Every later equal loader of that rank was paired with the wrong one, which `test_ranks.py` showed. |

## What it costs

- Ranks that have split their seeds wait for each other at a loader's first use, and no longer only until all have made it. A `DistributedSampler` says that the seeds are split, so it waits for nobody.
- A lone loader beside ranks that have never made a loader raises after 30 seconds, where it took all the seeds. To keep that rare, loaders with `rank=` give signs of life too.
- Loaders that are equal in everything still pair off in order. Nothing else tells them apart.
- A rank that has begun a loop and left it, and then enters no collective for five seconds, is still taken to make that pass.
- Ranks that make loaders for all parts in advance, and each use another, have made twins. [They raise](bugs/ranks_that_make_every_shards_loader_in_advance_share_them.md) at their fourth batch.
- NCCL was not tried.
