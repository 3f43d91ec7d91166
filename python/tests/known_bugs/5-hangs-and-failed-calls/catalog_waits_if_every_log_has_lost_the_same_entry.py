"""docs/catalog-members.md, "What is not survived": the same entry is damaged in every member's log, and the cluster never starts.
Each log has two flipped bits in another byte of that entry, so every byte is still sound in two of them.
Cause: an entry is taken only from a frame that passes its checksum (crates/replication/src/store/remains.rs).
`control` spares one log. Right: the cluster starts."""
from _cluster import *
from _common import verdict
import shoal
c = Servers(7400, 3); c.generate(100, 300, 1); graph = shoal.connect(c.address, timeout=120)
logs = [f"{c.dir}/d{i}/catalog/log" for i in range(3)]
for name in [b"the-marked-entry", b"a-later-entry", b"the-last-entry"]:
    graph.snapshot().pin(name.decode()); assert until(lambda: all(name in open(it, "rb").read() for it in logs), 120)
c.kill(0, 1, 2)
for i, log in enumerate(logs[CONTROL:]):
    data = bytearray(open(log, "rb").read()); data[data.index(b"the-marked-entry") + i] ^= 3; open(log, "wb").write(data)
c.start(0, 1, 2)
assert until(lambda: all("as lost" in c.log(i) for i in range(CONTROL, 3)), 120)
verdict(not c.healthy(15), "the cluster was given 15 s to start")
