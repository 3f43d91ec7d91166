"""docs/export-and-ingest.md: you may "correct or remove the record at which a run stopped", and X7. A regression from 28813b8f, which goes on. The ingest is stuck, and the advice would double edges or lose them.
Two files of logins overlap in time. The run stops at one whose node is unknown, and the user removes that line. Each later run says "the first 3 records differ from those already ingested".
That happens if an empty `known_at` comes right after the removed line ("after"), or if only empty ones come before it in its file ("head", new in 9e0a59c1).
Cause: sorted.rs `sort` takes the key of an undated edge from a neighbor in its file. Without that neighbor it moves in among the written records, or out of them.
In `control` every login has its `known_at`."""
from _connectors import *
c = Cluster(26100, 1); PAYS, USES = ("a", "pays", "a"), ("a", "uses", "a"); bad, outcomes = (77, 9, 25), {}
for name, b in ("after", [(4, 9, 6), bad, (5, 9, 26 if CONTROL else "")]), ("head", [(4, 9, 24 if CONTROL else ""), bad, (5, 9, 40)]):
    g = shoal.import_graph(c.address, {"a": {"id": list(range(10))}}, {PAYS: {"src": [1], "dst": [1], "time": [5]}, USES: {"src": [1], "dst": [2]}}, time="time", directed=True, graph=name)
    put(c, f"{name}/a.csv", csv("src,dst,known_at", [(1, 9, 10), (2, 9, 20), (3, 9, 30)])); put(c, f"{name}/b.csv", csv("src,dst,known_at", b))
    command = ["ingest", "--graph", name, "--name", "logins", "--edge-type", "a,uses,a", "--edges", f"{c.dir}/{name}"]
    assert "node 77" in refusal(c, *command)
    put(c, f"{name}/b.csv", csv("src,dst,known_at", [it for it in b if it != bad])); error = refusal(c, *command); g.bookmark("logins")
    outcomes[name] = sorted(g.sample(("a", [9]), {USES: [-1]})["a"].n_id.tolist()[1:]), error and error[:95]
verdict(any(it != ([1, 2, 3, 4, 5], None) for it in outcomes.values()), f"the logins in the graph, and the error: {outcomes}")
