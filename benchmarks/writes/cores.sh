#!/usr/bin/env bash
# The cores that the servers use for the full write load, with no reads. Usage: cores.sh SEED SERVERS...
set -euo pipefail
for servers in "${@:2}"; do
    "${BIN:-target/release}/shoal" bench --size M --nodes 1000000 --edges 4000000 --servers "$servers" --trainers 1 \
        --seed "$1" --phases writes --warm-up 2s --duration 6s --json 2>/dev/null | python3 -c '
import json, sys
report = json.load(sys.stdin)
phase = report["phases"][0]
waits = phase["writes"]["acknowledgement_ms"]
print(report["servers"], round(phase["cores_busy"]["servers"], 2), waits["p50"], waits["p99"], sep=",")'
done
