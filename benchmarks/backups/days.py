"""Measures what each day of H adds to its backup, with `--follow` and one base a day."""

import argparse
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from machines import Servers, eventually

EDGES_A_DAY, EDGES_A_SECOND = 580_000, 8000
# An edge has two ids, a time and two attributes. Every tenth brings a row, an id and a time.
BYTES_AN_EDGE = 32 + (16 + 1024) / 10


def kinds(store: Path) -> Counter[str]:
    """The bytes of the log of writes, and of each kind of file."""
    sizes: Counter[str] = Counter()
    for path in (it for it in store.rglob("*") if it.is_file()):
        top = path.relative_to(store).parts[0]
        kind = path.name.split("_")[1].split(".")[0] if "." in path.name else "catalog"
        sizes["writes" if top in ("log", "parts") else kind] += path.stat().st_size
    return sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--days", type=int, default=6)
    options = parser.parse_args()
    edges = EDGES_A_DAY // options.divisor
    graph = f"--nodes {100_000 // options.divisor} --edges {180 * edges} --dim 256 --seed 1".split()
    # A day passes in 72 seconds, so the retention time is shortened too.
    with (
        tempfile.TemporaryDirectory() as top,
        Servers(options.shoal, Path(top, "data"), 1, "--retention", "2s") as servers,
    ):
        store, logs = Path(top, "store"), Path(top, "logs")
        rules = "--partitions", 3, "--with-times=history", "--row-step=86400000"
        servers.run("import", "--generate", "payments", *graph, *rules)
        servers.run("backup", "--to", store)
        load = f"--size H --phases writes --edges-per-second {EDGES_A_SECOND // options.divisor}"
        load += f" --warm-up 0s --duration {EDGES_A_DAY / EDGES_A_SECOND}s --check-later"
        for day in range(1, options.days + 1):
            before, held = kinds(store), servers.status()["servers"][0]["disk_bytes"]
            argv = servers.argv("backup", "--to", store, "--follow")
            with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as follower:
                try:
                    eventually(lambda: servers.status()["backup"]["follows"])
                    servers.run("bench", *graph, *load.split(), "--logs", logs, "--label", day)
                    time.sleep(3)
                finally:
                    follower.kill()
            servers.run("backup", "--to", store)
            added, written = kinds(store) - before, edges * BYTES_AN_EDGE
            grown = servers.status()["servers"][0]["disk_bytes"] - held
            largest = ", ".join(f"{kind} {size / 1e6:.0f}" for kind, size in added.most_common(5))
            print(f"day {day}: {added.total() / written:.2f} times the writes. In MB:", end=" ")
            print(f"written {written / 1e6:.0f}, growth of one copy {grown / 1e6:.0f},", end=" ")
            print(f"uploaded {added.total() / 1e6:.0f} ({largest})", flush=True)


if __name__ == "__main__":
    main()
