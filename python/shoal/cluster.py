"""A cluster of real servers on this machine, for a notebook or a test."""

import json
import os
import secrets
import socket
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from . import _checks, _command
from .errors import Unavailable

# These are below the kernel's ephemeral ports, so outgoing connections do not take them.
PORTS = range(10_000, 30_000)
ATTEMPTS = 3

# This shell script stops the servers when its input closes, however Python has exited.
WATCHER = 'read -r _; "$0" down --dir "$1"; [ "$2" = keep ] || rm -rf "$1"'


def local(servers: int = 3, *, dir: str | os.PathLike[str] | None = None) -> "LocalCluster":
    """Starts servers on loopback, and returns when they are ready.

    They stop at the end of a `with` block, on `close()`, or when this process ends. In a notebook,
    they also stop when the cell that started them runs again and starts others.

    Args:
        servers: How many servers to run. It takes three to survive the loss of one.
        dir: Where to keep the data, so that a later call finds it again. By default the data is in
            a temporary folder, and is deleted when the servers stop.
    """
    servers, now = _checks.integer("servers", servers, 1, 256), _current_cell_run()
    for earlier, then in list(_running.items()):
        if now and then and now.cell == then.cell and now.run != then.run:
            message = f"Stopping the servers at {earlier.address}, from this cell's last run."
            print(message, file=sys.stderr)
            earlier.close()
    cluster = LocalCluster(servers, dir)
    _running[cluster] = now
    return cluster


class LocalCluster:
    """Running servers, started by `shoal.local`."""

    address: str
    """What to pass to `shoal.connect` and `shoal.import_graph`."""
    dir: Path
    """The folder with the servers' data and logs."""

    def __init__(self, servers: int, dir: str | os.PathLike[str] | None) -> None:
        program = _command.program()
        folder = tempfile.mkdtemp(prefix="shoal-") if dir is None else dir
        self.dir = _checks.local_path("dir", folder).absolute()
        self._up(program, servers, is_temporary=dir is None)
        self.address = json.loads((self.dir / "cluster.json").read_text())["address"]

    def _up(self, program: str, servers: int, is_temporary: bool) -> None:
        layout = self.dir / "cluster.json"
        is_new = not layout.exists()
        self._watcher = subprocess.Popen(
            ["sh", "-c", WATCHER, program, self.dir, "delete" if is_temporary else "keep"],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        try:
            for _ in range(ATTEMPTS):
                command = [program, "up", "--dir", str(self.dir), "--servers", str(servers)]
                command += ["--port", str(_free_ports(servers))] if is_new else []
                done = subprocess.run(command, capture_output=True, text=True)
                if done.returncode == 0:
                    return
                # If `up` failed before writing its layout file, another program took one of the
                # ports, so try again with others. Any later failure is final.
                if layout.exists():
                    break
            raise Unavailable(_command.error_message(done.stderr))
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        """Stops the servers."""
        _running.pop(self, None)
        if self._watcher.returncode is None:
            self._watcher.communicate(b"\n")

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"LocalCluster({self.address!r}, dir={str(self.dir)!r})"


class CellRun(NamedTuple):
    """One run of a notebook's cell."""

    cell: str
    """The cell's id, or its text if the notebook's program sends no id."""
    run: str


# These references keep the servers running after `address = shoal.local().address`.
_running: dict[LocalCluster, CellRun | None] = {}


def _current_cell_run() -> CellRun | None:
    """What a Jupyter kernel is running now, or None outside one."""
    shell = sys.modules["IPython"].get_ipython() if "IPython" in sys.modules else None
    request = getattr(shell, "parent_header", None) or {}
    if (code := request.get("content", {}).get("code")) is None:
        return None
    return CellRun(request.get("metadata", {}).get("cellId", code), request["header"]["msg_id"])


def _free_ports(count: int) -> int:
    """The first of `count` consecutive ports that nothing listens on."""
    for _ in range(100):
        first = secrets.choice(PORTS)
        try:
            with ExitStack() as held:
                for port in range(first, first + count):
                    held.enter_context(socket.create_server(("127.0.0.1", port)))
        except OSError:
            continue
        return first
    raise Unavailable(f"there are no {count} free ports in a row: ask for fewer servers")
