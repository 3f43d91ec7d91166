"""Measures what each day of H adds to its backup, with `--follow` and bases every few days."""

import argparse
import contextlib
import itertools
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from machines import Servers, eventually

EDGES_A_DAY = 580_000
# An edge has two ids, a time and two attributes. Every tenth brings a row, an id and a time.
BYTES_AN_EDGE = 32 + (16 + 1024) / 10


def kinds(store: Path) -> Counter[str]:
    """The bytes of the log of writes, and of each kind of file."""
    sizes: Counter[str] = Counter()
    for path in (it for it in store.glob("[!u]*/**/*") if it.is_file()):
        top = path.relative_to(store).parts[0]
        kind = path.name.split("_")[1].split(".")[0] if "." in path.name else "catalog"
        sizes["writes" if top in ("log", "parts") else kind] += path.stat().st_size
    return sizes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shoal", help="the `shoal` program")
    parser.add_argument("--divisor", type=int, default=1, help="of the nodes and edges")
    parser.add_argument("--days", type=int, default=14)
    parser.add_argument("--day", type=int, default=10, help="its seconds")
    parser.add_argument("--base-every", default="1,7", help="days, for each of several backups")
    options = parser.parse_args()
    nodes, edges = 100_000 // options.divisor, EDGES_A_DAY // options.divisor
    graph = f"--nodes {nodes} --edges {180 * edges} --dim 256 --seed 1".split()
    with contextlib.ExitStack() as stack:

        def start(*words: object) -> subprocess.Popen[bytes]:
            process = subprocess.Popen(servers.argv(*words), stdout=subprocess.PIPE)
            stack.enter_context(process)
            stack.callback(process.terminate)
            return process

        def held() -> tuple[int, int]:
            status = servers.status()
            return status["edges"], status["servers"][0]["disk_bytes"]

        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        # The days are short, and so is the retention time.
        servers = stack.enter_context(Servers(options.shoal, top / "data", 1, "--retention", "1s"))
        rules = "--partitions", 3, "--with-times=history", "--row-step=86400000"
        servers.run("import", "--generate", "payments", *graph, *rules)
        stores = [top / it for it in options.base_every.split(",")]
        for store in stores:
            every = f"--base-every={int(store.name) * options.day}s"
            start("backup", "--to", store, "--follow", every).stdout.readline()
        first, sizes = held(), {store: [kinds(store)] for store in stores}
        load = f"--size H --phases writes --edges-per-second {edges // options.day} --check-later"
        load += f" --warm-up 0s --duration 1h --logs {top}/logs"
        start("bench", *graph, *load.split())
        for day in range(1, options.days + 1):
            eventually(lambda day=day: held()[0] >= first[0] + day * edges)
            for store in stores:
                sizes[store].append(kinds(store))
        grown, written = (held()[1] - first[1]) / options.days, edges * BYTES_AN_EDGE
        print(f"a day writes {written / 1e6:.0f} MB, and a copy grows by {grown / 1e6:.0f}")
        for store, own in sizes.items():
            days = [round((b - a).total() / written, 1) for a, b in itertools.pairwise(own)]
            added, bases = own[-1] - own[0], len([*store.glob("bases/*")]) - 1
            mean = added.total() / options.days / written
            each = {kind: round(size / options.days / 1e6) for kind, size in added.most_common(6)}
            print(
                f"every {store.name} days, {bases} bases: {mean:.2f} times the writes", days, each
            )


if __name__ == "__main__":
    main()
