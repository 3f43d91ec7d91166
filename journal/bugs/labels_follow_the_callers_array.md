# A loader copied its seeds but not their labels

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A script made a loader, and then shuffled its ids and labels together in place. 54 of 100 seeds had another's label.

**Cause.** The loaders kept the caller's array or tensor of labels.

**Fix.** They copy it.

**Test.** `test_input_values.py::test_a_loader_keeps_its_labels_as_it_keeps_its_seeds`.

**Cost.** The memory of one more copy of the labels. Changing them in place no longer reaches a loader.

**Review.** A tester who had not seen the fix reran the first script, and changed `edge_label`, the pairs, the negatives and their weights in place, none of which reached
a loader. Gradients still reach labels that require them, but a loader with such labels can no longer be deep-copied.
