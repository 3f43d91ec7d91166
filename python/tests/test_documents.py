"""The code in the documents, run as it stands but for the port."""

import os
import re
import sys
import tempfile

import nbclient
import nbformat
import numpy as np
import pandas as pd
import pytest
from jupyter_client.manager import KernelManager
from traitlets.config import Config

from cluster import BIN, PATIENCE, ROOT, free_ports, run
from reference import code_blocks


@pytest.fixture
def amlsim(tmp_path):
    """Files shaped like AMLSim's. A tenth of the accounts pass small amounts round a ring."""
    rng, count = np.random.default_rng(0), 4000
    is_fraud = rng.random(count) < 0.1
    ring = np.flatnonzero(is_fraud)
    accounts = {"nodeid": range(count), "isFraud": is_fraud.astype(int)}
    accounts |= {"init_balance": rng.uniform(100, 600, count), "fraudStep": is_fraud * 9 - 1}
    src, dst = np.c_[rng.integers(count, size=(2, 6 * count)), [ring, np.roll(ring, 1)]]
    value = np.r_[rng.uniform(100, 600, 6 * count), rng.uniform(2, 20, len(ring))]
    payments = {"sourceNodeId": src, "targetNodeId": dst, "value": value, "time": 1}
    for name, table in [("nodes", accounts), ("transactions", payments)]:
        pd.DataFrame(table).round(2).to_csv(tmp_path / f"{name}.csv", index=False)
    return str(tmp_path)


@pytest.fixture
def kernel_config():
    """Unix sockets, since another test may take a TCP port before the kernel listens on it."""
    with tempfile.TemporaryDirectory() as short_path:
        yield Config({"KernelManager": {"transport": "ipc", "ip": f"{short_path}/kernel"}})


def assert_finds_the_fraud(output):
    precision, recall = re.search(r"precision (\S+), recall ([\d.]+)", output).groups()
    assert min(float(precision), float(recall)) > 0.9


def test_the_notebook(amlsim, monkeypatch, kernel_config):
    monkeypatch.setenv("AMLSIM", amlsim)
    notebook = nbformat.read(ROOT / "examples/amlsim/amlsim.ipynb", 4)
    notebook = nbclient.execute(notebook, config=kernel_config)
    assert_finds_the_fraud(notebook.cells[-1].outputs[-1].text)


def test_the_guide_from_tables_to_a_model(tmp_path, amlsim):
    """The shell blocks are one session. Python and TOML are files, named in their first lines."""
    port, script = str(free_ports(3)), []
    for language, code in code_blocks("docs/guide.md"):
        code = code.replace("7400", port)
        if language in ("python", "toml"):
            (tmp_path / re.match(r"# (\w+\.\w+)\n", code)[1]).write_text(code)
        elif language == "sh":
            script.append(code)
    assert len((tmp_path / "amlsim.py").read_text().splitlines()) <= 25
    env = os.environ | {"PATH": f"{BIN}{os.pathsep}{os.environ['PATH']}", "AMLSIM": amlsim}
    try:
        output = run("bash", "-euc", "".join(script), cwd=tmp_path, env=env)
    finally:
        run(BIN / "shoal", "down", "--dir", tmp_path / "cluster")
    assert_finds_the_fraud(output)
    accuracies = re.findall(r"accuracy ([\d.]+)", output)
    assert len(accuracies) == 3
    assert min(map(float, accuracies)) > 0.85


def test_the_reference(own_cluster):
    """The Python blocks of its three pages are one program."""
    blocks = [
        it for page in ("python", "loaders", "ranks") for it in code_blocks(f"docs/{page}.md")
    ]
    program = "".join(code for kind, code in blocks if kind == "python")
    run(sys.executable, "-c", program.replace("graph1:7400,graph2:7400", own_cluster.address))


def test_string_ids():
    run(sys.executable, "-c", code_blocks("docs/string-ids.md")[0][1])


def test_types():
    blocks = code_blocks("docs/types.md")
    run(sys.executable, "-c", "".join(code for kind, code in blocks if kind == "python"))


def test_the_readme(own_cluster):
    (program,) = (code for kind, code in code_blocks("README.md") if kind == "python")
    output = run(
        sys.executable, "-c", program.replace("graph1:7400,graph2:7400", own_cluster.address)
    )
    assert output.count("torch.Size") == 4


def test_export_and_ingest(own_cluster, start_cluster, tmp_path):
    script = "".join(code for _, code in code_blocks("docs/export-and-ingest.md"))
    restored = start_cluster(1)
    env = os.environ | {"ADDRS": own_cluster.address, "NEW_ADDRS": restored.address}
    env["PATH"] = f"{BIN}{os.pathsep}{env['PATH']}"
    assert '3 records of "feed" are in' in run("bash", "-euc", script, cwd=tmp_path, env=env)
    rows = [cluster.connect().features([17]).x.tolist() for cluster in (own_cluster, restored)]
    assert rows[0] == rows[1]


def test_backups(own_cluster, tmp_path):
    ((_, script),) = code_blocks("docs/backups.md")
    env = os.environ | {"ADDRS": own_cluster.address, "NEW_ADDRS": own_cluster.address}
    env["PATH"] = f"{BIN}{os.pathsep}{env['PATH']}"
    assert "Restored at epoch 1" in run("bash", "-euc", script, cwd=tmp_path, env=env)


def test_writing_from_any_language(own_cluster, tmp_path):
    (_, generate), (_, program) = code_blocks("docs/writing.md")
    generate = generate.replace("python", sys.executable, 1).replace("-I", f"-I{ROOT}/")
    run("bash", "-euc", generate, cwd=tmp_path)
    program = program.replace("graph1:7400,graph2:7400", own_cluster.address)
    run(sys.executable, "-c", program, cwd=tmp_path)
    assert own_cluster.connect().sample([900_001], [-1]).n_id.tolist() == [900_001, 17]


def test_time():
    first_example, late_labels = (program for _, program in code_blocks("docs/time.md"))
    run(sys.executable, "-c", first_example)
    run(sys.executable, "-W", "error::UserWarning", "-c", late_labels)
    ((_, feeds),) = code_blocks("docs/clock.md")
    run(sys.executable, "-W", "error::UserWarning", "-c", feeds)


@pytest.mark.parametrize("page", ["long-history", "scoring", "window"])
def test_a_page_with_one_example(page):
    ((_, program),) = code_blocks(f"docs/{page}.md")
    run(sys.executable, "-c", program)


@pytest.mark.parametrize("has_cell_ids", [True, False])
def test_a_cell_that_runs_again_stops_the_servers_of_its_last_run(has_cell_ids, kernel_config):
    """JupyterLab and VS Code send each cell's id. Other clients send only its text."""
    kernel = KernelManager(config=kernel_config)
    kernel.start_kernel()
    client = kernel.client()
    client.start_channels()

    def execute(cell, code):
        request = client.session.msg("execute_request", {"code": code, "silent": False})
        request["metadata"] = {"cellId": cell} if has_cell_ids else {}
        client.shell_channel.send(request)
        # A kernel that starts slowly leaves replies to the client's earlier greetings.
        reply = client.get_shell_msg(timeout=2 * PATIENCE)
        while reply["parent_header"]["msg_id"] != request["header"]["msg_id"]:
            reply = client.get_shell_msg(timeout=2 * PATIENCE)
        assert reply["content"]["status"] == "ok", reply

    imports = """
both = shoal.local(1), shoal.local(1)
folders += [cluster.dir for cluster in both]
graph = shoal.import_graph(both[0].address, edges={"src": [1], "dst": [len(folders)]})
graph
"""
    try:
        client.wait_for_ready(timeout=PATIENCE)
        execute("first", "import shoal; folders = []")
        execute("other", "folders.append(shoal.local(1).dir)")
        execute("import", imports)
        execute("import", imports + "# edited" * has_cell_ids)
        execute("check", "assert [it.exists() for it in folders] == [1, 0, 0, 1, 1]")
        execute("check", "assert graph.sample([1], [-1], timeout=60).n_id.tolist() == [1, 5]")
    finally:
        client.stop_channels()
        kernel.shutdown_kernel(now=True)
