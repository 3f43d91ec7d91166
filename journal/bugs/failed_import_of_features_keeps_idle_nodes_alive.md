# A failed `import_features` keeps idle nodes alive

**Status:** fixed in part, and the rest is now the rule

**Found by.** A tester.

**How it showed.** With `--drop-idle`, an import failed at its last row, and no epoch had its group. The 40,000 nodes whose rows it had sent outlived the window, with their old features. Nothing is lost.

**Cause.** A row of a hidden group [counts as its node's activity](drop_idle_deletes_imported_features_within_the_window.md) from its commit on, and a node's activity never moves back.

**Fix.** The command now refuses bad input before it sends any row. That covers an unknown node, and a time beyond `--max-jump` or `--max-future`, which was always sent last. We tried repeated rows, negative ids and
times out of range, and those were refused at the start already.
Before format 13 the command cannot learn the latest time, and leaves `--max-jump` to the servers. At first it used the clock there, and a tester showed that it so refused good times beside a fast feed
(`test_old_replays.py`: `test_imported_features_may_reach_a_fast_feed_before_the_upgrade`).

**What is left.** An import that is killed, finds no room, or meets a node that has gone idle since it began, still keeps the nodes that it had reached. That is a change of wording and not of behavior: the manual now says that every acknowledged row is activity, as a dropped group's rows are. These options were weighed, and none was built.

| option | why not |
| --- | --- |
| Count the rows in a second pass, at the end. | That pass can be killed too. And a node could go idle during the first, which loses a row that is in the window. |
| Take the activity back when the group is dropped. | A life has one time, which serves for all earlier epochs, so pins would change. |
| Keep each hidden group's activity apart, and count it in the epoch that shows the group. | This is the right fix. The directory and the owners would each need a new stored table, and the catalog's arbiter a rule for that epoch. |

**Test.** `regressions/test_groups.py`: `test_an_import_of_features_whose_last_row_is_refused_keeps_no_node_alive`. `test_grpc.py`: `test_an_acknowledged_row_is_activity_although_it_is_never_read`.

**Cost.** With `--drop-idle`, the command looks up every node once more, and judges `--max-future` by its own machine's clock too.
