"""What the tests of `shoal restore` share."""

import hashlib
import re

import numpy as np
import pytest

import shoal
from cluster import eventually
from servers import command


def write_nodes(graph, ids):
    """Creates each node in a write of its own, and returns the epoch of each."""
    return {id: graph.write(ids=[id], x=np.full((1, graph.dim), id, "f4")).epoch for id in ids}


def written_nodes(cluster, first, graph="default"):
    """The graph's nodes from the id `first` on. Their rows must be as `write_nodes` gave them."""
    # A new client may read a slightly older epoch, unless it is told of the newest.
    newest = eventually(
        lambda: (it := cluster.status("--graph", graph))["catalog"]["majority"] and it
    )
    snapshot = cluster.connect(graph=graph, min_epoch=newest["epoch"], cache_bytes=0).snapshot()
    ids = np.concatenate(list(snapshot.ids()))
    ids = ids[ids >= first]
    assert len(ids) == 0 or np.all(snapshot.features(ids).x == ids[:, None])
    return set(ids.tolist())


def await_plan(cluster, *silent):
    """Waits until all servers but these answer, and returns what `shoal restore` would do."""

    def plan():
        said = cluster.command("restore").stdout
        named = "".join(re.findall("do not answer.*", said))
        absent = {server for server in cluster.all if cluster.addresses[server] in named}
        return absent <= set(silent) and said

    return eventually(plan)


def restore(cluster, *silent):
    """Restores the cluster, and returns the epoch that was printed for each graph."""
    await_plan(cluster, *silent)
    said = cluster.must("restore", "--yes")
    print(said)
    found = re.findall(r'Restored at epoch (\d+): graph "(\w+)"', said)
    return {name: int(epoch) for epoch, name in found}


def await_stop(cluster, *servers):
    """Waits until each server says that it has stopped, and checks that it answers no client."""
    for address in (cluster.addresses[it] for it in servers):
        eventually(lambda at=address: "restore --keep" in status_text(at))
        with pytest.raises(shoal.Unavailable):
            shoal.connect(address, timeout=1).features([7])
        with pytest.raises((shoal.Unavailable, shoal.WriteInDoubt)):
            shoal.connect(address, timeout=1).write(src=[1], dst=[2])


def status_text(address):
    return " ".join(command("status", "--cluster", address).stdout.split())


def keep(cluster, server):
    """Chooses a server's history."""
    print(cluster.must("restore", "--keep", cluster.addresses[server], "--yes"))


def holders(cluster, graph="default"):
    """For each partition, the servers that hold it, numbered as in `cluster`."""
    status = cluster.status("--graph", graph)
    number = numbers(cluster, status)
    return [{number[it["server"]] for it in p["replicas"]} for p in status["partitions"]]


def members(cluster):
    status = cluster.status()
    return sorted(numbers(cluster, status)[id] for id in status["catalog"]["members"])


def numbers(cluster, status):
    return {it["id"]: cluster.addresses.index(it["address"]) for it in status["servers"]}


def contents(folder, pattern="**/*"):
    """A hash of each file that matches, under the folder of a stopped server."""
    files = (path for path in folder.glob(pattern) if path.is_file())
    return {hashlib.sha256(path.read_bytes()).digest(): path for path in files}


def assert_set_aside(cluster, server, before):
    """Checks that a server keeps all these `contents` among the files of its old history."""
    eventually(lambda: any(cluster.data(server).glob("lost-*[0-9a-f]/identity")))
    kept = contents(cluster.data(server), "lost-*[0-9a-f]/**/*")
    missing = [path for digest, path in before.items() if digest not in kept]
    assert not missing, missing
