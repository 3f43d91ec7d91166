# Large writes to full servers are refused late

**Status:** open, where it cannot be known before a write's turn that it will not fit

**Found by.** An independent audit of the promises.

**How it showed.** [memory.md](../../docs/memory.md#when-it-is-full) promises a refusal after about two seconds. In an independent audit, small writes got it in
2.0 to 2.2 s, and writes of 55 MB in 3.8 to 4.6 s of their 5. With a timeout of 30 s and four writers on a busy machine, they took 10 to 15 s. The error is
true, and nothing is written.

**Cause.** There were three.

- Such writes [take turns](large_writes_stay_in_doubt.md), and each kept its turn while it was read, checked and looked up, only to find no room to be split. The client [tries three
  gateways](one_full_gateway_refuses_for_all.md), so with four writers a refusal took twelve such turns.
- The client kept the first refusal that it got. If that said "overloaded", it ignored every later "memory is nearly full", and went on for three quarters of its timeout.
- If it was a write's new nodes that did not fit, each of the three gateways looked them all up to find that out.

**Fix.** The client gives a write's counts of edges and rows in the header `shoal-counts`. As soon as the write has its turn, the gateway refuses it unread if it would not fit even with no new node (`gateway/turn.rs`). A write whose key
has been committed is still read, so that it is acknowledged again. No write is refused while it waits for its turn. In the client, three full gateways now outweigh an earlier refusal.
In the audit's scenario, the writes that begin once the servers are full were refused in 1.5 to 2.1 s on a busy machine, where they had taken 8 to 28 s. On a still busier one, some took 4 or 5 s.

A gateway that has looked up a write and lacks the room to go on says how many nodes it creates, unless the replica that answered was behind. The client repeats that in the header `shoal-new-nodes`, and the next gateways count those nodes too, each against its own memory.
So such a write takes one whole turn, and not three. With four writers of 400,000 new nodes on a very busy machine, the last refusals took 2 to 3 s in four runs and 6 s in a fifth, where they had taken 9 to 18 s. The load differed from run to run.

**What is left.** A write still waits for the turns of those ahead of it, and three kinds take a whole turn.

- Writes that commit. Whether the next one fits depends on whether they do commit, so it cannot be refused sooner without refusing writes that fit.
- Writes whose replicas lack room while their gateway has some. What a replica needs is known only once the write has been split.
- Writes whose new nodes are too many, at their first gateway, and the writes of plain gRPC callers that give no counts.

So in the same runs, the first refusals as the servers filled up still took 4 to 25 s. Refusing a waiting write because a like one has just been refused would end the last two kinds, but would also refuse writes that fit, so it was left out.

**Test.** `test_large_writes.py::test_a_large_write_that_cannot_fit_is_refused_unread_unless_it_is_a_repeat`, `test_the_new_nodes_of_a_refused_write_are_looked_up_by_one_gateway_only` beside it, and `a_write_that_was_first_refused_as_overloaded_ends_once_enough_gateways_are_full` in `client/src/progress.rs`.
In `python/tests/known_bugs/4-memory-and-disk`, `large_write_of_new_nodes_is_refused_late.py` shows what is left. `large_write_is_refused_late.py` is unchanged and still fails too, since it also times the writes that wait behind those that commit.

**Cost.** Two new headers, which earlier releases ignore. If another write creates the same nodes during a call, the later gateways of that call still count them as new. A large write that is invalid, or whose new nodes could never fit, may get `Unavailable` from a full server before it gets `InvalidArgument`.

**Review.** A tester who had not seen the fix sent new and repeated writes of 700,000 edges to three servers until they were full, also with a server of 3343da7 among them. As many new writes were taken as before the fix (15, without that server),
every repeat was acknowledged, and no refused write appeared.

The tester found the new script less strict than the old in two ways: it has another workload, and does not time the first refusals. Leaving those out is fair, since such a write may wait behind others that commit, but the old script still says `BUG` for them (up to 11 s, at a load of about 50).
With only the later writes timed, the old workload was refused in 1.5 to 1.7 s in both of two runs, which no test now checks. The new script says `BUG`, with up to 4.6 s.

The header `shoal-new-nodes` came later. Another tester raised a server's limit in 48 steps, and no write of 300,000 new nodes that was refused with the header was then taken without it.
Every repeat of a committed write was acknowledged, even with a count of four billion in the header. So it was in full clusters of unequal servers and with a server of 3343da7, where no refused write appeared,
although with that server two of six refusals took 18 s on a busy machine.

**On format 11** the header `shoal-new-nodes` is gone, since a full gateway asks its neighbors itself. Both scripts still fail, at a load of about 110: the first with 1.6 to 26 s, and the second with 2.9 to 9.7 s.
A gateway had also begun to refuse an unread write for good by its counts alone, which kept a full window's clock from following that writer. Such a write is now told that memory is full, as it was before.

**Since then.** [A write has one reservation](../write-overload.md), and a full gateway asks four others about their room. So a write is looked up by one gateway, and the header `shoal-new-nodes` is gone.
On a machine with a load of about 100, ten of twelve refusals in the first script took 1.6 to 2.0 s, and the others 5.8 and 7.9 s. Those of the second took 1.1 to 3.2 s, against its limit of 3. Both still say `BUG`.

The second script then said `ok` in one run of CI. Whether these two meet their limit depends on the machine's load, so a pass of either does not fail CI, as that of any other open bug does.

## A queue shares one refusal

A gateway now tells the server that gives the turns whether its write fitted. After one has not, a write of the same graph and at least about that size is refused once it has waited for a second (`budget/turns.rs`). We had left this out because it refuses writes that fit.
That is now limited: a write that gets its turn within the second is tried, a commit of that size ends the rule, and so do three seconds without a refusal. A repeat of a committed write and a caller without `shoal-counts` keep their places.

So a refusal takes at most two turns, however many writers there are. Sixteen writes with turns of 1.2 s are all refused within 2.5 s, where the last would have taken 19. With a debug build, at a load of over 100, the second script's refusals took 1.1 to 2.5 s.

**The first script asks for more than can be known.** In it, a write began while the servers had room, and waited behind three others, each of which took 2.2 s to commit on that machine. It was refused 0.2 s after the last of them, and 6.8 s after it began.
A later write of the same size did commit. To refuse the first within three seconds, a server would have to refuse writes that will fit and whose callers gave them thirty. The script therefore still says `BUG` wherever three commits take over about two seconds,
and [memory.md](../../docs/memory.md#large-writes-and-many-at-once) now says that such a write waits. In the same run with this change, every write that began after the first refusal and was refused got that in 1.1 to 2.5 s.

**Test.** Both scripts were deleted, since they time the machine, and a review brought them back unchanged as expected failures. `a_queue_of_writes_that_do_not_fit_is_not_refused_one_by_one` in `turns.rs` holds sixteen writers to 2.5 s of simulated time, and
`test_a_write_like_one_that_full_replicas_have_refused_does_not_wait_for_its_turn` shows the shared refusal on real servers.

## A write that cannot fit does not wait

A write's room was looked at only in its turn, since the write ahead may hold the memory for now. But a server also knows what would be free with no write under way. A waiting write now compares its counts with that three times a second,
and after 1.3 s it also asks the servers that are short, in case no partition could store it (`Gateway::lose_hope`). It is refused as soon as either fails.

**What is left.** A write that fits when it arrives, and loses its room to one ahead of it, is refused only once that one has committed. One that fails by its new nodes, by one partition or by a few MiB still takes its turn.
We weighed refusing every write that would not fit after the worst case of those ahead. In the scripts' clusters that would refuse most writes while the servers are still empty, so it was not built.

**Test.** `test_passing_shortages.py::test_a_write_that_cannot_fit_does_not_wait_for_the_turn_of_another` replaces both scripts, and is less strict: they also timed the writes of the last paragraph, and so the machine.
On two busy cores one turn took over 5 s, against their limit of 3, and in one run of CI neither reached a verdict.

## The two scripts, run again

With a development build on five cores that a compiler shared, the first said `BUG`, with refusals of 1.4 to 9.3 s. The second said `ok`, with 1.0 to 1.4 s.
So the bug is open. Two new scripts in `known_bugs/4-memory-and-disk` have the same limit of three seconds. They slow the sync of the write ahead, and so fail on any machine:
`write_that_loses_its_room_is_refused_late.py` and `write_of_too_many_new_nodes_is_refused_late.py`. Each took 9.9 s, and under 2 s with no write ahead.

In one run of CI the first of these reached no verdict, because both of its writes fitted. After a write of 320,000 nodes, 246 to 275 MiB were free and 294 to 300 needed, and two writes of 280,000 always fitted.
It now writes 380,000, which left 278 to 286 MiB where 325 were needed, in five runs. At 450,000 the first write itself fitted only once in two. The limit of three seconds is the same.
