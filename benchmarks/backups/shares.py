"""Times a restore and a first backup on one server and on eight, each with cores of its own."""

import argparse
import contextlib
import os
import resource
import shutil
import subprocess
import tempfile
from pathlib import Path

from machines import Servers, eventually, running_s3

# How many servers there are, and how many carry a share. Without any, the command carries it all.
CASES = {"one": (1, 1), "eight": (8, 8), "eight, one carrying": (8, 1), "eight, command": (8, 0)}


def cpu_seconds(servers: Servers) -> list[float]:
    """Of the servers, of their workers that have ended, and of the commands."""
    stats = [Path(f"/proc/{it.pid}/stat").read_text().split() for it in servers.processes]
    ticks = [sum(int(it[at]) + int(it[at + 1]) for it in stats) for at in (13, 15)]
    commands = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    return [*(it / os.sysconf("SC_CLK_TCK") for it in ticks), commands]


def measure(servers: Servers, size: int, *words: str) -> str:
    before, seconds = cpu_seconds(servers), servers.run(*words)
    lists = [it for own in servers.processes for it in Path(f"/proc/{own.pid}/task").iterdir()]
    with contextlib.suppress(OSError):
        eventually(lambda: not any((it / "children").read_text() for it in lists))
    cpu = "/".join(f"{b - a:.0f}" for a, b in zip(before, cpu_seconds(servers), strict=True))
    return f"{words[0]} {size / seconds / 1e6:.0f} MB/s (CPU s {cpu})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("folder", help="for the servers and the store, with five times the graph")
    parser.add_argument("--graph", default="--nodes 3000000 --edges 30000000 --dim 256")
    parser.add_argument("--cores-each", type=float, default=3)
    parser.add_argument("--s3", action="store_true", help="in place of a shared folder")
    parser.add_argument("cases", nargs="*", default=list(CASES))
    options = parser.parse_intermixed_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.folder)))
        s3 = stack.enter_context(running_s3(folder / "s3", is_needed=options.s3))
        store = "s3://bucket" if s3 else str(folder)
        if s3:
            os.environ.clear()
            os.environ.update(s3.env)
        with Servers(options.shoal, folder / "old", 1) as source:
            words = f"--generate payments {options.graph} --partitions 48".split()
            subprocess.run(source.argv("import", *words), check=True, capture_output=True)
            source.run("backup", "--to", f"{store}/source")
            size = source.status()["servers"][0]["disk_bytes"]
        print(f"{size / 1e9:.2f} GB")
        for number, name in enumerate(options.cases):
            count, carriers = CASES[name]
            shares = {"backup_to": store, "carriers": carriers, "cores_each": options.cores_each}
            with Servers(options.shoal, folder / "new", count, "--no-readers", **shares) as new:
                words = ["restore", "--from", f"{store}/source", "--scratch", str(folder)]
                restored = measure(new, size, *words)
                eventually(lambda: new.status()["healthy"])
                copied = measure(new, size, "backup", "--to", f"{store}/copy{number}")
            shutil.rmtree(folder / f"copy{number}", ignore_errors=True)
            print(f"{name}: {restored}, {copied}", flush=True)


if __name__ == "__main__":
    main()
