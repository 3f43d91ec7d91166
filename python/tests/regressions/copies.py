"""Copies a graph as an operator does: by an export, and the import that it prints."""

import shlex
import tempfile
from pathlib import Path
from typing import Any

import shoal
from servers import Servers


def export(cluster: Servers, graph: str = "default", *more: Any) -> tuple[Path, list[str]]:
    """Returns the export's folder, and the options of the import that it printed."""
    out = Path(tempfile.mkdtemp(dir=cluster.folder)) / "monday's $backup"
    printed = cluster.must("export", "--graph", graph, "--out", out, *more)
    return out, shlex.split(printed.splitlines()[-1])[4:]


def load(cluster: Servers, *options: Any, graph: str = "next") -> shoal.Graph:
    cluster.must("import", "--graph", graph, "--scratch", cluster.folder, *options)
    return cluster.connect(graph=graph)


def copy(cluster: Servers, *more: Any) -> shoal.Graph:
    """Copies the graph `default` to `next`."""
    return load(cluster, *export(cluster)[1], *more)


def newest(cluster: Servers, name: str = "default") -> shoal.Graph:
    """Connects, and sees every write so far. Reading a bookmark asks the catalog for its epoch."""
    graph = cluster.connect(graph=name)
    graph.bookmark("any")
    return graph


def refusal(cluster: Servers, *words: Any, **options: Any) -> str:
    done = cluster.command(*words, **options)
    assert done.returncode == 1, done.stdout + done.stderr
    return done.stderr
