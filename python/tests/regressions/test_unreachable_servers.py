"""Some servers are silent, have never started, or are cut off in one direction."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

import shoal
from cluster import eventually
from hazards import Links
from restores import holders, members


@pytest.mark.isolated
@pytest.mark.parametrize("direction", ["inbound", "outbound"])
@pytest.mark.parametrize("leads", [True, False], ids=["leader", "follower"])
def test_writes_go_on_while_a_server_is_cut_off_in_one_direction(servers, leads, direction):
    cluster = servers(3)
    links = Links(cluster)
    graph = cluster.up().load().connect(same_host=False)
    victim = [(cluster.status()["catalog"]["leader"] + (not leads)) % 3]
    links.drop_calls(*([cluster.all, victim] if direction == "inbound" else [victim, cluster.all]))
    if direction == "inbound":
        links.drop_clients(victim)
    ack = graph.write(src=[1], dst=[2])
    assert graph.features([1]).epoch >= ack.epoch


@pytest.mark.isolated
def test_a_replica_is_not_left_to_a_server_that_cannot_call_out(servers):
    cluster = servers(7, "--no-readers", "--replace-after", "5s")
    links = Links(cluster)
    [voters] = holders(cluster.up().load(1000, 5000, 4, "--partitions", 1))
    assert 6 not in voters
    links.drop_calls([6], cluster.all)
    cluster.kill(min(voters))
    eventually(lambda: not {min(voters), 6} & holders(cluster)[0])


def test_a_drain_that_has_nowhere_to_put_its_replicas_keeps_its_seat(servers):
    cluster = servers(4, founders=3).up(0, 1, 2).load()
    cluster.must("server", "add", cluster.addresses[3])
    drain = cluster.begin("server", "drain", 0)
    eventually(lambda: "draining" in json.dumps(cluster.status()))
    time.sleep(8)
    assert members(cluster) == [0, 1, 2]
    cluster.start(3)
    assert drain.wait() == 0
    assert members(cluster) == [1, 2, 3]


def test_the_status_comes_from_the_last_of_many_addresses(servers):
    cluster = servers(2, founders=1).up(0)
    with socket.create_server(("127.0.0.1", cluster.ports[1])):
        cluster.address = ",".join([cluster.addresses[1]] * 40 + [cluster.addresses[0]])
        eventually(cluster.is_healthy)


def test_a_write_finds_a_gateway_though_the_first_five_are_in_a_silent_zone(servers):
    # Small writes try the servers of the first zone first, because of their ids.
    zones = [[2, 4, 9, 11, 13], [0, 3, 6, 8, 12], [1, 5, 7, 10, 14]]
    cluster = servers(15)
    for number, zone in enumerate(zones):
        cluster.options = ["--zone", f"rack-{number}"]
        cluster.start(*zone)
    eventually(cluster.is_healthy)
    cluster.load().pause(*zones[0])

    def write():
        with suppress(shoal.Unavailable, shoal.WriteInDoubt):
            return shoal.connect(cluster.address).write(src=[1], dst=[2], key="one")

    eventually(write)


@pytest.mark.isolated
def test_a_read_that_waits_for_a_majority_has_the_writes_from_before_it_began(servers):
    cluster = servers(3)
    links = Links(cluster)
    reader = cluster.up().load(30, 30, 1, "--partitions", 1).connect(same_host=False)
    links.cut([0], [1, 2])
    shoal.connect(cluster.addresses[1], 60).write(ids=[1], x=[[-1.0]])
    cluster.pause(1, 2)
    with ThreadPoolExecutor() as pool:
        rows = pool.submit(reader.features, [1])
        time.sleep(7)
        cluster.resume(1, 2)
        links.heal()
        assert rows.result().x.item() == -1
