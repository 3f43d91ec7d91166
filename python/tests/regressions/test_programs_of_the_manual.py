"""The manual's programs, as they are written, on graphs that change and clusters that fail."""

import json
import re
import shutil
import sys
import time

import numpy as np
import pytest
import torch
from torch_geometric.data import Data

import shoal.torch
from cluster import ROOT, eventually, run
from reference import code_blocks


@pytest.mark.skipif(not shutil.which("node"), reason="it needs Node.js")
@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float8_e4m3fn], ids=str)
def test_the_scorer_in_javascript_reads_every_value_of_a_narrow_type(start_cluster, dtype):
    bits = np.arange(256**dtype.itemsize).astype(f"u{dtype.itemsize}")
    x = torch.from_numpy(bits).view(dtype).view(2, -1)
    address = start_cluster(1).address
    shoal.torch.import_data(address, Data(x, torch.tensor([[0], [1]])), edge_id=None)
    got = json.loads(run("node", ROOT / "examples/scorer/score.js", address, 0, 1), parse_int=float)
    # JSON has null for what is not finite.
    assert got["x"] == [it if np.isfinite(it) else None for it in x.float().ravel().tolist()]


def test_the_writer_for_grpc_outlasts_a_long_outage(servers, generated, monkeypatch):
    cluster = servers(1).up().load(100, 500, 6)
    cluster.kill(0)
    (_, program), pauses, sleep = code_blocks("docs/writing.md")[-1], [], time.sleep

    def pause(seconds):
        pauses.append(seconds)
        if len(pauses) == 1100:
            monkeypatch.setattr(time, "sleep", sleep)
            cluster.up()

    monkeypatch.setattr(time, "sleep", pause)
    exec(program.replace("graph1:7400,graph2:7400", cluster.addresses[0]), {})
    assert (len(pauses), max(pauses)) == (1100, 1)
    assert cluster.connect().sample([900_001], [-1]).n_id.tolist() == [900_001, 17]


def test_the_guides_programs_go_on_after_a_killed_server_an_idle_feed_and_new_types(
    servers, tmp_path
):
    cluster = servers(3).up()
    for language, code in code_blocks("docs/guide.md"):
        if language in ("python", "toml"):
            code = code.replace("127.0.0.1:7400", ",".join(cluster.addresses))
            (tmp_path / re.match(r"# (\w+\.\w+)\n", code)[1]).write_text(code)

    def python(*argv):
        return run(sys.executable, *argv, cwd=tmp_path)

    def accuracy(program):
        return float(re.search(r"accuracy ([\d.]+)", python(program))[1])

    def kill(server):
        cluster.kill(server)
        eventually(lambda: cluster.command("clock").returncode == 0)

    python("make_up_data.py")
    cluster.must("import", "--schema", tmp_path / "graph.toml")
    cluster.must("clock", "--set-feeds", "queue-0,queue-1", "--idle-after", "1s")
    kill(2)
    python("consume.py", "queue-0")
    cluster.up(2)
    cluster.must("add-type", "--node-type", "card", "--dim", 2, "--string-ids")
    python("train.py")
    before = accuracy("score.py")
    cluster.must("add-type", "--edge-type", "account,holds,card", "--edge-attr", "limit")
    kill(0)
    assert accuracy("score.py") == pytest.approx(before, abs=0.05)
