# An erased link of a relation without times stayed in the files

**Status:** fixed, except for imported nodes with a time of creation

**Found by.** An independent review.

**How it showed.** After two accounts were erased, the lists still said which had used which device.

**Cause.** A replay as of a time asks when each drawn neighbor was created, so an erased neighbor kept its handle while any earlier epoch could be read.

**Fix.** The erasure notes which nodes are *ageless*: none of their links was known before they were created. That holds for every node that was written, and for imported ones without a time. Their entries all get one stand-in, which counts as having always been there. Links that wait for the clock lose their neighbors too. An imported node with a time of creation and imported links without dates still keeps its handle, since a replay needs that time, and the time would tell the node.

The same change stops taking equal handles of two types for a self-loop, which had kept such a link in any relation.

**Test.** `test_erasures.py::test_no_list_says_which_erased_node_had_which_link`.

**Cost.** Eight bytes for each ageless erased node, on every replica. It needs format level 3.
