# A server with no memory left went on taking writes in the audit's `churn-three`

**Status:** fixed

**How it showed.** `tools/audit/run.py --seed 1 --only churn,churn-three` missed "no write was refused for lack of memory", and sometimes "the status did not
show" it. At 3343da7 the same fault got six writes refused. Nothing was wrong, and no read failed.

**Cause.** A server refuses no write for lack of memory while its lists and nodes, with their recent writes, take less than 16 MiB. This scenario is close to
that: its servers held 11 to 17 MiB. But the grant left out what those writes had yet to take, to be saved, compacted and loaded again, which was another 3 to 9
MiB. The budget counts that everywhere else. Why the servers hold a little less than at 3343da7 was not traced. They now save their writes more often, and free
expired versions.

**Fix.** The grant of 16 MiB covers that memory too (`gauge` in `server/src/replicas/memory.rs`). At first the fault was changed instead, to import 18 MiB of
unused nodes, and an independent review found that as strict. That change has been undone, so the scenario is as it was at 3343da7.

**Test.** The command above, unchanged. The scenario is still near the grant: with `--faults squeeze` alone, 3343da7 refuses no write either.

**Cost.** On a server with no memory to spare, a small graph that is being written fast is refused a few MiB sooner. A graph at rest owes little.

**Review.** An independent review found that this fix breaks a promise of 3343da7: [a small graph is now refused writes](bug-small_graph_is_refused_within_its_grant.md) that 3343da7 takes, and that were taken before this fix.
A graph of 1,000 nodes was refused after 160,000 edges, where 3343da7 took 300,000. The sentence in memory.md is now weaker than it was.
