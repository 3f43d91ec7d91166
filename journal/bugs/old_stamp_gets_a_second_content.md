# A stamp from over 1,024 leaders ago got a second content

**Status:** fixed

**Found by.** The author of [the first fix](epoch_gets_a_second_content.md), who recorded it as a limit.

**How it showed.** Three servers were put back from images, which lost epoch 3. Another write took that number, and was pinned. The lost stamp raised `OtherHistory` at first.
After 1,030 restarts of the leader, each followed by a write, `snapshot(stamp)` gave the new row.

**Cause.** The lineage remembers 1,024 branches, and a mark of a forgotten branch was believed. Besides, a pin's stamp held the mark of the newest epoch that its client had seen, and not that of the pin.

**Fix.** From format 14 on, the lineage also keeps each branch that has a pinned or retained epoch, and the one after it, which says where it ends. A mark is lost if its epoch lies in another branch that is known.
The stamp of a snapshot, and of its results, now holds the mark of its own epoch.

Refusing every mark of a forgotten branch would have been simpler. But old pins are common and images are rare, so it would mostly have refused sound stamps.

**Test.** `crates/catalog/tests/catalog/marks.rs`, and `test_the_stamp_of_a_pin_names_the_leader_of_its_own_epoch` in `python/tests/regressions/test_content.py`. The run on real servers takes over six minutes, and is not in the tests.

**Cost.** Up to two more branches for each pin, of about 20 bytes each, in the cluster's map. A pin's stamp that was taken after writes which an image has lost now still opens, if the pin itself was not lost.

**A second fix.** A `history.mark` names the newest epoch that its client had seen. Once that epoch had expired and 1,024 leaders had passed, the mark was still checked by its name alone, as was a stamp whose branch
an earlier format had forgotten. Pins now keep their branches, so a refusal no longer hits sound stamps. Such a mark raises `OtherHistory`, which says to save a stamp. The same test covers it.

**Review.** A tester found that the release before could not load a pickled batch of this one, whose history had a second argument. That is now the pickle's state, which any release takes.
