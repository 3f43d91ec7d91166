# Ranks have fixed shares, and no loop is interpreted

**The problem.** Which seeds a rank got depended on the number of the pass, and that number was each rank's own count of its loops. One `next(iter(loader))` on rank 0 thus made
the ranks overlap. We tried to tell such looks from passes by what the other ranks were doing, and by whether an iterator was still alive. That needed three private interfaces of
PyTorch, took another path on NCCL than in our tests, and left five bugs open. An independent review played 800 random scripts on it, and 108 were wrong with no error.

No rule can infer the count. If rank 0 runs `look, train` and rank 1 runs `train, look`, the calls are those of `train, train` on both.

**The decision.** A rank's share depends on `seed` alone, and a pass only orders it. So any loops of different ranks are disjoint. What still needs all ranks in one pass (`balance`, a sampler
that draws a subset, a state in mid-pass) takes it from `set_epoch` or `in_step`, or raises. `_course.py` has these rules, and talks to no other rank.

## The options

| option | result |
| --- | --- |
| Infer looks from the other ranks (up to 0a047371). | 108 of 800 scripts wrong. |
| Each loop is a pass, and ranks raise as soon as their counts differ. | Not built. A look on rank 0, which is right with `DistributedSampler`, would stop the job. |
| Fixed shares, and a state that reads each rank's pass from the store. | The review's prototype. No overlap, but 15 of 1,000 scripts resumed wrongly. |
| Fixed shares and explicit places, where a look is one batch. | In the model below, 1,080 of 10,000 scripts without resumes raise although they call `set_epoch` before each pass. |
| The same, where a look after `set_epoch` is up to three batches. | Kept at first. None of those raises, but 56 of the 10,000 get the same short loop twice. |
| The same, where a look is one batch, and a loop of two or three makes the next one raise. | **Kept.** Of 4,000 hostile scripts without resumes, none repeats a loop, where 22 did. 1,266 raise, where 371 did. |
| The same, where a loop of two or three uses up its pass. | Not built. A script that looks at three batches after a resume would lose the rest of its pass in silence. |
| The same, but a state is always that of the furthest loop. | No script with `set_epoch` raises, and 22 more of 10,000 hostile ones are wrong. So a state that fits two loops is refused. |

Three is the longest look that the manual once allowed. The number now decides only between an error and the next pass.

The model was `_course.py` under the fuzzer's scripts and judge, without processes, on the seeds below 10,000. The rules were tuned on those. With looks of up to three batches:

| 10,000 scripts on 2 ranks | right | raise | raise despite `set_epoch` | repeat a loop | wrong |
| --- | --- | --- | --- | --- | --- |
| ordinary | 7,136 | 2,846 | 18 | 0 | 0 |
| hostile, without resumes | 8,975 | 969 | 0 | 56 | 0 |
| hostile | 5,497 | 4,402 | 72 | 24 | 5 |

Then `python/tests/fuzz_ranks/fuzz.py` played 334 new scripts in each mode, on two and on three real ranks over gloo, with seeds from 701,000 up. NCCL was not tried.

| 668 scripts | right | raise | raise despite `set_epoch` | repeat a loop | wrong |
| --- | --- | --- | --- | --- | --- |
| ordinary | 489 | 178 | 1 | 0 | 0 |
| hostile, without resumes | 611 | 54 | 0 | 3 | 0 |
| hostile | 382 | 275 | 9 | 1 | 1 |

No ranks overlapped, and no plain shuffled loop with looks raised. Most scripts that raise save in mid-pass without `set_epoch`. The wrong one is 703187 on two ranks, of the third kind below.
The fuzzer calls it a hang, because a loop is empty where the script wants to save. We aimed for none in the last three columns, and missed.

The model does not suffer. On the whole graph of `examples/fraud`, with four ranks and eight passes:

| test AUC with the seed | 0 | 1 | 2 | 3 | 4 | mean |
| --- | --- | --- | --- | --- | --- | --- |
| new shares in each pass | 0.8795 | 0.8716 | 0.8711 | 0.8730 | 0.8785 | 0.8747 |
| fixed shares | 0.8792 | 0.8718 | 0.8712 | 0.8735 | 0.8766 | 0.8745 |

## What no loader can get right

Each of these is two scripts that make the same calls on a rank, and expect different batches.

- **Repeats.** `set_epoch`, a look and a loop must not raise, and must stay in that pass, since the look may be one rank's. `set_epoch` and two loops of one
  batch are the same calls as two looks. They get the same batch twice, as with `DistributedSampler`. On several ranks, the sixth such loop raises.
- **Refusals.** A loop at its first step, with a look of three batches inside it, makes the same calls as a kept look and a loop at its third step. A state that is saved there
  is not resumed. It is refused at the resume and not in `state_dict`, because a script that saves at every step would otherwise stop for a state that it never uses.
- **A resumed loop that asks for one batch,** because it stops there or because none is left, is the same call as a look. `set_epoch` with the number of that pass then gives its rest, though the script may
  expect all of it. Script 703187 is of this kind. And without `set_epoch`, a look into an empty resumed pass counts as that pass. The fuzzer calls these scripts ambiguous, and judges them only up to that loop:
  21 of 4,000 ordinary ones on two ranks, and 107 hostile ones. No other script of the model is wrong, on one rank or on two.
- **Ranks that take turns** while the others wait in a barrier look like one rank that evaluates alone, until the first turn has ended. They get an error.

The review's judge expected a whole pass after all ranks had looked into an empty resumed pass, and an empty one after only rank 0 had. Rank 0 cannot tell those apart. Ours expects the empty pass in both,
since a whole one would be trained on twice.

A place never depends on whether an iterator is alive. A state does leave out a loop whose iterator was gone before the next loop began, since that loop cannot go on.

## A loader that only one rank makes

[A later design](matching-loaders.md) decides that, and which loaders of different ranks go together.

## Wrong guesses

- The code would shrink. `_ranks.py` and `_presence.py` went from 653 lines to 519, but the explicit rules took as many, and the eight files on passes and ranks went from 1,893 to 1,909. With types and `time_slice` they have 1,974, and a second reader found nothing in them that is repeated or unused.
- A state from the last step of a pass could be stored as the start of the next. But a script that resumes its own count of epochs then trains on an extra pass.
- After a finished pass, a look could count as the first step of the next. But a look before the checkpoint then cost a batch. Such a state now waits for `set_epoch`.
