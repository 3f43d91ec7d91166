"""`--follow` goes on as soon as its store can take objects. benchmarks/backups times that."""

import re
import signal
import socket
import socketserver
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import pytest

import shoal
from backups import back_up, following, restore, verify, wait_for_backup
from cluster import eventually
from s3_server import running_s3


class Relay(socketserver.ThreadingTCPServer):
    """Passes connections on. One that uploads while `is_dead` is never answered again.

    Unless the client `may_delete`, it is refused that.
    """

    daemon_threads = True

    def __init__(self, port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.port, self.is_dead, self.swallowed_puts = port, False, 0
        self.may_delete, self.refusals = True, 0

    def finish_request(self, request: Any, client_address: Any) -> None:
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as store:

            def answer() -> None:
                with suppress(OSError):
                    while data := store.recv(1 << 16):
                        request.sendall(data)

            threading.Thread(target=answer, daemon=True).start()
            is_lost = False
            while data := request.recv(1 << 16):
                if not self.may_delete and data.startswith((b"POST ", b"DELETE ")):
                    self.refusals += 1
                    request.sendall(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")
                    is_lost = True
                is_lost |= self.is_dead and data.startswith(b"PUT ")
                self.swallowed_puts += is_lost and data.startswith(b"PUT ")
                if not is_lost:
                    store.sendall(data)


@contextmanager
def relaying(port: int) -> Iterator[Relay]:
    with Relay(port) as relay:
        threading.Thread(target=relay.serve_forever, daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()


def test_the_status_and_the_metrics_give_the_age(start_cluster: Any, tmp_path: Path) -> None:
    cluster = start_cluster(1)
    shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]})

    def ages(follow: str) -> list[float]:
        with urllib.request.urlopen(f"http://{cluster.address}/metrics") as page:
            line = rf'^shoal_backup_age_seconds{{graph="default",follow="{follow}",.*}} (\S+)'
            return [float(it) for it in re.findall(line, page.read().decode(), re.MULTILINE)]

    assert (cluster.status()["backup"], ages(".*")) == (None, [])
    back_up(cluster, tmp_path)
    first = eventually(lambda: ages("false"))[0]
    eventually(
        lambda: ages("false")[0] > first + 1 and cluster.status()["backup"]["age"] > first + 1
    )
    with following(cluster, tmp_path):
        eventually(lambda: ages("true") and cluster.status()["backup"]["follows"])


def test_uploads_that_are_never_answered_do_not_hold_up_the_log(
    start_cluster: Any, tmp_path: Path
) -> None:
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]})
    with running_s3(tmp_path / "s3") as s3:
        assert s3
        with relaying(s3.port) as relay:
            # Without a timeout, only a second upload beside the first can help.
            url = f"http://127.0.0.1:{relay.server_address[1]}"
            env = s3.env | {"AWS_ENDPOINT_URL": url, "AWS_TIMEOUT": "1h"}
            with following(cluster, "s3://bucket", env=env):
                wait_for_backup(cluster, 1)
                relay.is_dead = True
                ack = graph.write(src=[0], dst=[2], create_missing=True)
                eventually(lambda: relay.swallowed_puts)
                relay.is_dead = False
                wait_for_backup(cluster, ack.epoch)
        assert restore(cluster, "s3://bucket", "copy", env=s3.env).degree([0]).item() == 2


def test_a_backup_needs_no_right_to_delete(
    start_cluster: Any, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with running_s3(tmp_path / "s3") as s3:
        assert s3
        s3.become_default(monkeypatch)
        monkeypatch.setenv("SHOAL_BACKUP_TO", "s3://bucket")
        cluster = start_cluster(1)
        shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]})
        with relaying(s3.port) as relay:
            relay.may_delete, url = False, f"http://127.0.0.1:{relay.server_address[1]}"
            said = back_up(cluster, "s3://bucket", env=s3.env | {"AWS_ENDPOINT_URL": url})
        assert "on the servers" in said
        assert relay.refusals


class TooFarBehindError(Exception):
    """The store lacks a write that was acknowledged over ten seconds ago."""


@pytest.mark.xfail(strict=True, raises=TooFarBehindError, reason="writes never wait for the store")
def test_a_follower_without_cpu_is_at_most_ten_seconds_behind(
    start_cluster: Any, tmp_path: Path
) -> None:
    cluster = start_cluster(1)
    graph = shoal.import_graph(cluster.address, edges={"src": [0], "dst": [1]})
    with following(cluster, tmp_path) as process:
        wait_for_backup(cluster, 1)
        process.send_signal(signal.SIGSTOP)
        epoch = graph.write(src=[0], dst=[1]).epoch
        time.sleep(10.5)
        if verify(tmp_path)[-1][1] < epoch:
            raise TooFarBehindError
