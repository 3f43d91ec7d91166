"""A real S3 server on loopback, which checks signatures."""

import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pyarrow.fs
import pytest

from cluster import BIN, eventually, free_ports

WEED = BIN / "weed"
KEYS = {"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "secret"}


class S3Server:
    """SeaweedFS. `env` is a client's environment, and `files` reaches the objects."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.port = folder, free_ports(8)
        url = f"http://127.0.0.1:{self.port}"
        self.env = {name: value for name, value in os.environ.items() if "AWS_" not in name}
        self.env |= KEYS | {"AWS_ENDPOINT_URL": url, "AWS_ALLOW_HTTP": "true"}
        self.env["AWS_REGION"] = "us-east-1"
        # A client that lacks the keys must not look for others beyond loopback.
        self.env |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_METADATA_ENDPOINT": url}
        os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
        self.files = pyarrow.fs.S3FileSystem(
            access_key="tester",
            secret_key="secret",
            region="us-east-1",
            endpoint_override=url,
            allow_bucket_creation=True,
            request_timeout=30,
        )

    def become_default(self, monkeypatch: pytest.MonkeyPatch) -> None:
        """Has all processes that a test starts from now on use this server."""
        for name in [it for it in os.environ if "AWS_" in it]:
            monkeypatch.delenv(name)
        for name in [it for it in self.env if "AWS_" in it]:
            monkeypatch.setenv(name, self.env[name])

    def start(self) -> None:
        parts = ("s3", "master", "volume", "filer")
        kinds = [f"{part}.port{grpc}" for part in parts for grpc in ("", ".grpc")]
        words = [f"-{kind}={port}" for port, kind in enumerate(kinds, self.port)]
        words += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
        words += ["-volume.max=100", "-volume.minFreeSpace=0"]
        words += ["-s3.port.iceberg=0", "-s3.port.lance=0"]
        command = [WEED, "server", "-s3", f"-dir={self.folder}", *words]
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                command, cwd=self.folder, env=self.env, stdout=log, stderr=log
            )

    def wait(self) -> None:
        def listens() -> bool:
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0

        eventually(listens)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


@contextmanager
def running_s3(folder: Path, *, is_needed: bool = True) -> Iterator[S3Server | None]:
    """A server that has a bucket named `bucket`."""
    if not is_needed:
        yield None
        return
    folder.mkdir()
    server = S3Server(folder)
    server.start()
    try:
        server.wait()
        server.files.create_dir("bucket")
        yield server
    finally:
        server.kill()
