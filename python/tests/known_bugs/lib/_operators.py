"""Helpers for the operator's commands: tables, exports, the import that an export prints, and earlier releases."""
import json, os, shlex, subprocess, time
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
import _common
from _common import Cluster, cli, verdict, sys
CONTROL = "control" in sys.argv[1:]
NEW = _common.BIN
def said(r): return " ".join((r.stdout + r.stderr).split())
def run(c, command, *a, **k): return cli(*command.split(), "--cluster", c.address, *a, **k)
def must(c, command, *a, **k):
    r = run(c, command, *a, **k); assert r.returncode == 0, f"shoal {command}: {said(r)}"; return r
def table(c, name, **columns):
    pq.write_table(pa.table(columns), path := f"{c.dir}/{name}.parquet"); return path
def lines(*records): return "".join(json.dumps(it) + "\n" for it in records)
def export(c, name="export", *a):
    """Exports to the folder `name`, and returns the options of the import that it prints."""
    return shlex.split(must(c, "export", "--out", f"{c.dir}/{name}", *a).stdout.splitlines()[-1])[4:]
def use(format=None):
    """From now on, servers and commands are those of the release with this format, or of this checkout."""
    _common.BIN = f"{os.environ[f'SHOAL_FORMAT_{format}']}/bin/shoal" if format else NEW
def stop(c, *which):
    for i in which: c.p[i].terminate()
    for i in which: c.p[i].wait()
def log(c, i, n=1): return " | ".join(open(f"{c.dir}/log{i}").read().splitlines()[-n:])
def sh(*a): subprocess.run(list(map(str, a)), check=True)
