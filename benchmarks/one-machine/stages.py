"""Divides the samples of a profile among the stages of a batch: stages.py PERF_DATA [CPU_MS].

Record it with `perf record -e cpu-clock -C CORES` while case.sh measures. Given the CPU time of a
batch, it prints milliseconds in place of percents of the time that the cores were busy.
"""

import collections
import re
import subprocess
import sys

SIDES = {"shoal-tools": "trainers", "shoal-crew": "trainers", "shoal-read": "servers"}
MOVING = {"cipher": "aes|gcm|rustls|tls::", "kernel": r"^\[k\]", "copies": "memmove|memcpy|memset"}
STAGES = {
    "trainers": MOVING
    | {
        "digest": "digest|xxh|shoal_bridge",
        "labelling": "subgraphs|labels::|Merged|buckets",
        "cache": "past_rows|hot::|shoal_cache|filling|put_from|hashbrown",
        "placing": "fetch::|Matrix|tables::",
        "edges": "edge_values|edges::|draws::",
        "dealing": "pieces|handles|columns|task::|bitpacking",
    },
    "servers": MOVING
    | {
        "prefetching": "prefetcher",
        "rows": "rows::|Rows|shoal_memory",
        "draws": "view::|draw|lists::",
    },
}


def main() -> None:
    command = ["perf", "report", "-i", sys.argv[1], "--stdio", "-n", "--sort", "comm,sym"]
    report = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    samples: collections.Counter[tuple[str, str]] = collections.Counter()
    for count, thread, symbol in re.findall(r"% +(\d+) +(\S+) +(\[.\].*)", report):
        side = "idle" if thread == "swapper" else SIDES.get(thread, "writes and upkeep")
        stages = (name for name, it in STAGES.get(side, {}).items() if re.search(it, symbol))
        samples[side, next(stages, "rest")] += int(count)
    busy = samples.total() - samples["idle", "rest"]
    scale = float(sys.argv[2] if len(sys.argv) > 2 else 100) / busy
    for side in sorted({side for side, _ in samples}):
        own = {stage: count * scale for (it, stage), count in samples.items() if it == side}
        stages = ", ".join(f"{stage} {share:.0f}" for stage, share in sorted(own.items()))
        print(f"{side} {sum(own.values()):.0f}" + f": {stages}" * (len(own) > 1))


if __name__ == "__main__":
    main()
