"""Refusal, rare. docs/graphs.md: "A cluster holds up to 128 graphs", and G5: the limits can be reached. The 65th graph with string ids is refused, since "the cluster has 128 graphs already".
Cause: `begin_import` in crates/catalog/src/machine/graphs.rs counts the hidden graphs of strings. `control` has integer ids. Right: the 65th is imported."""
from _operators import *
c = Cluster(7755, 1); edges = table(c, "e", src=[1] if CONTROL else ["a"], dst=[2] if CONTROL else ["b"])
for i in range(65):
    if (r := run(c, "import", "--graph", f"g{i}", "--edges", edges, "--partitioner", "hash")).returncode: verdict(True, f"with {i} graphs: {r.stderr.splitlines()[-1]}")
verdict(False, "65 graphs were imported")
