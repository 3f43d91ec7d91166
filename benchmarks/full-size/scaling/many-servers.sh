#!/usr/bin/env bash
# The same graph, write load and four trainers, on clusters of several sizes on one machine.
# Usage: many-servers.sh SEED SERVERS...
set -euo pipefail
seed=$1
for servers in "${@:2}"; do
    "${BIN:-target/release}/shoal" bench --servers "$servers" --trainers 4 --seed "$seed" --json \
        --nodes 1000000 --edges 20000000 --phases throughput --warm-up 4s --duration 8s 2>/dev/null |
        python3 -c '
import json, sys
report = json.load(sys.stdin)
phase = report["phases"][0]
print(json.dumps({
    "servers": report["servers"], "batches_per_s": report["batches_per_s"], "read_errors": report["read_errors"],
    "acknowledgement_ms": phase["writes"]["acknowledgement_ms"], "cores_busy": phase["cores_busy"],
}))'
done
