# Large writes to full servers are refused late

**Status:** open, and fixed in part

**Found by.** An independent audit of the promises.

**How it showed.** [memory.md](../docs/memory.md#when-it-is-full) promises a refusal after about two seconds. In an independent audit, small writes got it in
2.0 to 2.2 s, and writes of 55 MB in 3.8 to 4.6 s of their 5. With a timeout of 30 s and four writers on a busy machine, they took 10 to 15 s. The error is
true, and nothing is written.

**Cause.** There were two.

- Such writes [take turns](bug-large_writes_stay_in_doubt.md), and each kept its turn while it was read, checked and looked up, only to find no room to be split. The client [tries three
  gateways](bug-one_full_gateway_refuses_for_all.md), so with four writers a refusal took twelve such turns.
- The client kept the first refusal that it got. If that said "overloaded", it ignored every later "memory is nearly full", and went on for three quarters of its timeout.

**Fix.** The client gives a write's counts of edges and rows in the header `shoal-counts`. As soon as the write has its turn, the gateway refuses it unread if it would not fit even with no new node (`gateway/turn.rs`). A write whose key
has been committed is still read, so that it is acknowledged again. No write is refused while it waits for its turn. In the client, three full gateways now outweigh an earlier refusal.
In the audit's scenario, the writes that begin once the servers are full were refused in 1.5 to 2.1 s on a busy machine, where they had taken 8 to 28 s. On a still busier one, some took 4 or 5 s.

**What is left.** The counts cannot show that a write's new nodes are too many, or that its replicas lack room while its gateway has some. Such a write still takes a whole turn, and others wait behind it.
So do the writes of plain gRPC callers that give no counts. Refusing a waiting write because a like one has just been refused would end that, but would also refuse writes that fit, so it was left out.

**Test.** `test_large_writes.py::test_a_large_write_that_cannot_fit_is_refused_unread_unless_it_is_a_repeat`, and `a_write_that_was_first_refused_as_overloaded_ends_once_enough_gateways_are_full` in `client/src/progress.rs`.
In `python/tests/known_bugs/4-memory-and-disk`, `large_write_of_new_nodes_is_refused_late.py` shows what is left. `large_write_is_refused_late.py` is unchanged and still fails too, since it also times the writes that wait behind those that commit.

**Cost.** A new header, which earlier releases ignore. A large write that is invalid, or whose new nodes could never fit, may get `Unavailable` from a full server before it gets `InvalidArgument`.

**Review.** A tester who had not seen the fix sent new and repeated writes of 700,000 edges to three servers until they were full, also with a server of 3343da7 among them. As many new writes were taken as before the fix (15, without that server),
every repeat was acknowledged, and no refused write appeared.

The tester found the new script less strict than the old in two ways: it has another workload, and does not time the first refusals. Leaving those out is fair, since such a write may wait behind others that commit, but the old script still says `BUG` for them (up to 11 s, at a load of about 50).
With only the later writes timed, the old workload was refused in 1.5 to 1.7 s in both of two runs, which no test now checks. The new script says `BUG`, with up to 4.6 s.
