"""export-and-ingest.md: "At a malformed line, or a record that the graph refuses, it stops with all before that one written." A CSV file is checked as it is
opened. So a line with too few fields, an open quote, or a word among integer ids stops the ingest before it has written anything."""
from _common import *
import shoal
c = Cluster(24169, 1); shoal.import_graph(c.address, edges={"src": [1], "dst": [2]}); counts = {}
for name, line in {"short": "1", "quote": '"1,2', "word": "abc,2"}.items():
    open(f"{c.dir}/{name}.csv", "w").write("src,dst\n" + "1,2\n" * 1000 + line + "\n")
    assert cli("ingest", "--cluster", c.address, "--name", name, "--edges", f"{c.dir}/{name}.csv").returncode
    counts[name] = int(cli("ingest", "--cluster", c.address, "--name", name, "--count").stdout)
verdict(set(counts.values()) != {1000}, f"of the 1000 good rows before the bad line, these were written: {counts}")
