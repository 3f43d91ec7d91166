# A write of new nodes that took over ten seconds never committed

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Through a gateway with a slow link, it was refused on every attempt while anyone created any other node.

**Cause.** The catalog remembered new nodes and claims for 10 s, and a write may take 30.

**Fix.** It remembers them for 40 s.

**Test.** `crates/catalog/tests/catalog/races.rs::a_write_that_takes_as_long_as_it_may_commits_while_others_create_nodes`. Without the fix it gets
`NodesChanged`. Three tests beside it wait for the memory to lapse, and now wait longer.

**Cost.** It needs format version 10. The catalog holds up to four times as many ids, within the same bound of four million.

**Review.** An independent review ran the original script again, and saw the test fail without the fix. The three longer waits are as strict as before: each is
on the same side of the 40 s as it was of the 10 s, and within the 60 s in which a commit is allowed.
