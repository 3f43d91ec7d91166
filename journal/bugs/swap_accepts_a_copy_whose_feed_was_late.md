# A swap accepted a copy in which a feed had been late

**Status:** fixed

**Found by.** A tester.

**How it showed.** While a copy caught up, the second ingest of one feed was down for longer than `idle_after`. The other feed took the copy's clock to the end of its backlog, so the first one's records were all late there. The swap and the drop passed, and a read as of an earlier time had 62 edges in place of 102.

**Cause.** The proof covers what was sent, and not when it became known.

**Fix.** A copy notes the earliest record of each feed that was late because its clock had gone on without that feed. A swap or a drop is refused if the same feed has reached that time in the older graph.

The first version also refused a faithful copy whose feed was behind the clock at the export, and so late in both graphs. A tester found that. Lateness is now excused up to the exported clock, and as far as the parent's clock is known to have gone on without the feed.

The other choice was that a copy's feed never goes idle while it is behind its place in the parent. That would save the renewal, but it breaks the promise that an idle feed holds no other back: a copy that is given only some of the feeds would wait for ever.

The opposite case is not noticed. A feed that was idle and then late in the parent may be on time in the copy, whose past then has records sooner than the parent's had them. Nothing is lost by that.

**Test.** `regressions/test_unfaithful_copies.py`.

**Cost.** The catalog decides so from format level 3 on. Such a renewal must begin again, or be forced.
