"""Times the imports of several builds in turn, three times each, into a fresh server of the first.

    taskset -c CORES python3 alternate.py 'OPTIONS OF THE IMPORT' SHOAL SHOAL...

Each run prints a line of JSON.
"""

import json
import os
import subprocess
import sys
import tempfile
import time

CLUSTER = ["--cluster", "127.0.0.1:21400"]


def measure(program: str, folder: str) -> dict[str, object]:
    """The figures of one import into a running server."""
    argv = [program, "import", *CLUSTER, "--json", "--scratch", folder, *sys.argv[1].split()]
    start = time.monotonic()
    with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as importer:
        assert importer.stdout
        report = json.load(importer.stdout)
        usage = os.wait4(importer.pid, 0)[2]

    def spread(load: str) -> list[float]:
        loads = [partition[load] for partition in report["partitions"]]
        return [round(end(loads) * len(loads) / sum(loads), 3) for end in (min, max)]

    return {
        "program": program,
        "seconds": round(time.monotonic() - start, 1),
        "cpu_seconds": round(usage.ru_utime + usage.ru_stime),
        "peak_memory_mib": usage.ru_maxrss >> 10,
        "cut": round(report["cut"], 4),
        **{load: spread(load) for load in ("nodes", "entries", "expected_reads")},
    }


def main(program: str) -> None:
    """Starts the server, and removes everything afterwards."""
    status = [sys.argv[2], "status", *CLUSTER]
    with tempfile.TemporaryDirectory() as folder:
        serve = [sys.argv[2], "serve", *CLUSTER, "--listen", CLUSTER[1], "--data", f"{folder}/data"]
        with subprocess.Popen(serve, stderr=subprocess.DEVNULL) as server:
            try:
                while subprocess.run(status, capture_output=True, check=False).returncode:
                    time.sleep(0.1)
                print(json.dumps(measure(program, folder)), flush=True)
            finally:
                server.kill()


if __name__ == "__main__":
    for given in sys.argv[2:] * 3:
        main(given)
