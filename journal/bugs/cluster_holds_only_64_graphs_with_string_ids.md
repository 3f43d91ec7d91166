# A cluster held only 64 graphs with string ids

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The 65th import was refused, since the cluster had 128 graphs already.

**Cause.** The hidden graph that holds each one's strings was counted too.

**Fix.** From format 13 on, a graph and its strings count as one.

**Test.** `crates/catalog/tests/catalog/graphs.rs`: `a_graph_and_its_strings_count_as_one`.

**Cost.** A cluster may hold up to 256 catalogs.
