"""The code in the documents, run as it stands but for the port."""

import os
import re
import sys

from cluster import BIN, ROOT, free_ports, run
from reference import code_blocks


def test_the_guide_from_parquet_to_a_model(tmp_path):
    """A Python block is the file named in its first line; the shell blocks are one session."""
    port, script = str(free_ports(3)), []
    for language, code in code_blocks("docs/guide.md"):
        code = code.replace("7400", port)
        if language == "python":
            (tmp_path / re.match(r"# (\w+\.py)\n", code)[1]).write_text(code)
        elif language == "sh":
            script.append(code)
    env = os.environ | {"PATH": f"{BIN}{os.pathsep}{os.environ['PATH']}"}
    try:
        output = run("bash", "-euc", "".join(script), cwd=tmp_path, env=env)
    finally:
        run(BIN / "shoal", "down", "--dir", tmp_path / "cluster")
    accuracies = re.findall(r"accuracy ([\d.]+)", output)
    assert len(accuracies) == 2
    assert min(map(float, accuracies)) > 0.85


def test_the_reference(own_cluster):
    """Its Python blocks are one program."""
    program = "".join(code for kind, code in code_blocks("docs/python.md") if kind == "python")
    run(sys.executable, "-c", program.replace("graph1:7400,graph2:7400", own_cluster.address))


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


def test_writing_from_any_language(own_cluster, tmp_path):
    (_, generate), (_, program) = code_blocks("docs/writing.md")
    generate = generate.replace("python", sys.executable, 1).replace("-I", f"-I{ROOT}/")
    run("bash", "-euc", generate, cwd=tmp_path)
    program = program.replace("graph1:7400,graph2:7400", own_cluster.address)
    run(sys.executable, "-c", program, cwd=tmp_path)
    assert own_cluster.connect().sample([900_001], [-1]).n_id.tolist() == [900_001, 17]
