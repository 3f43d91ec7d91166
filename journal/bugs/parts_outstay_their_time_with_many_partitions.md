# With very many partitions, stored parts stayed for longer than 90 s

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** On one server whose partitions were all written to, files of parts stayed for so many seconds. The machine was busy, and the builds were not optimized.

| partitions | disk | before | now |
| --- | --- | --- | --- |
| 300 | shared | 76 to 84 | not measured |
| 1,500 | shared | 81 to 84, and 98 to 107 in another run | 66 to 79 |
| 1,500 | 8 ms more for each sync | none had gone after 169 | 73 to 81 |

**Cause.** Parts go only once [a checkpoint of each replica is a minute old](stored_parts_outstay_their_time.md), so every replica needs one about every 15 s. A checkpoint takes four syncs or more however little
it saves, and keeping it takes six. Both were done for one replica after another, and one round of 1,500 took up to 80 s.

**Fix.** Checkpoints of up to 1 MiB have a loop of their own, which writes sixteen at a time and compacts nothing. Larger ones still go one at a time
at a limited rate. Earlier checkpoints are kept and deleted sixteen at a time. A file of parts is closed after 5 s instead of 10, which widens the margin for every server.

**Test.** crates/server/tests/simulation/space.rs::parts_are_gone_with_time_to_spare_although_hundreds_of_replicas_must_save_them allows 85 s, with 400 replicas whose checkpoints take a tenth of a second.
It fails if they are written one at a time.

**Cost.** Up to 40 more threads wait for the disk. There are twice as many files of parts. The time still grows with the partitions: the slow disk above would pass 90 s at some 5,000 on one server, by estimate.

**Review.** An independent review found that the sixteen were counted for each graph. With 24 graphs on a slow disk, checkpoints took 260 descriptors and 120 threads at once. With 12 graphs and 120 descriptors to spare,
the server ran out of them, checkpoints failed, and the catalog's member stood down. All graphs now share the places
(python/tests/regressions/test_storage.py::test_the_checkpoints_of_many_graphs_do_not_use_up_the_descriptors). With one graph they took under 50 descriptors and 25 MB. It did not try sixteen at once on a full disk.

A second review found that one graph of sixteen or more replicas whose files hang then took every place, so that no other graph's small checkpoint was written. There are now twenty places, of which a graph takes at most sixteen
(`test_a_graph_whose_files_hang_holds_up_no_checkpoint_of_another`, which waited in vain). Two graphs that hang can still take them all.
