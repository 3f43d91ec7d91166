"""An import on the servers' machines ends, although the input's mount hangs on one of them."""

import os
import signal
import subprocess

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from cluster import BIN, PATIENCE


def hang(cluster, server, folder):
    """Makes a server and its children wait at a folder, as at a hard NFS mount without a server."""
    device = os.open("/dev/fuse", os.O_RDWR)
    cluster.cleanup.callback(os.close, device)
    within = ["nsenter", "--mount", "--target", str(cluster.processes[server].pid)]
    options = f"fd={device},rootmode=40000,user_id=0,group_id=0"
    mount = ["mount", "-i", "-c", "-t", "fuse", "-o", options, "hung", folder]
    subprocess.run([*within, *mount], pass_fds=[device], check=True)


@pytest.mark.isolated
@pytest.mark.skipif(not os.access("/dev/fuse", os.W_OK), reason="it needs FUSE")
@pytest.mark.parametrize("has_begun", [False, True])
def test_an_import_goes_on_without_a_worker_whose_mount_hangs(servers, tmp_path, has_begun):
    (folder := tmp_path / "shared").mkdir()
    src, dst = np.random.default_rng(0).integers(0, 5000, (2, 100_000))
    pq.write_table(
        pa.table({"src": src, "dst": dst}), folder / "edges.parquet", row_group_size=2000
    )
    cluster = servers(3, "--import-from", tmp_path)
    cluster.wrappers[2] = ["unshare", "--mount"]
    cluster.up()
    if not has_begun:
        hang(cluster, 2, folder)
    argv = [BIN / "shoal", "import", "--cluster", cluster.address, "--workers", "servers"]
    argv += ["--edges", folder / "edges.parquet", "--scratch", tmp_path]
    argv += [] if has_begun else ["--patience", "10s"]
    importer = subprocess.Popen(argv, stderr=subprocess.PIPE, text=True)
    cluster.cleanup.callback(cluster.cleanup.enter_context(importer).kill)
    if has_begun:
        next(line for line in importer.stderr if "importing on 3 servers" in line)
        importer.send_signal(signal.SIGSTOP)
        hang(cluster, 2, folder)
        importer.send_signal(signal.SIGCONT)
    said = importer.communicate(timeout=2 * PATIENCE)[1]
    assert importer.returncode == 0, said
    assert has_begun or "has not opened the input" in said
    assert cluster.connect().num_edges == len(src)
