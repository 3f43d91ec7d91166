# One gRPC write after a renewal stopped every export

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The write made a node from an integer whose string the renewal had shed. Each export then failed.

**Cause.** The servers believe `ids_have_names`, and the export needed a string for each node.

**Fix.** The export writes such a node as a text that ends with its integer, and the import gives it that integer and no string. Checking each new node in the gateway was rejected on paper: it costs every such write a read of another graph, and does nothing for the nodes that exist already.

**Test.** `regressions/test_after_a_swap.py::test_a_node_without_a_string_is_exported_and_imported`.

**Cost.** None.
