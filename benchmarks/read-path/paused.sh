#!/usr/bin/env bash
# One trainer with batches of about 300 MB, beside eight servers, one of which is paused for 200 ms in
# every second from when the measuring begins. Prints the waits.
# Usage: paused.sh SHOAL [more arguments for `shoal bench`]
set -euo pipefail
shoal=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

"$shoal" bench --size M --nodes 2000000 --edges 40000000 --dim 256 --seed 14 --trainers 1 \
    --edges-per-second 20000 --phases throughput --warm-up 4s --duration 15s \
    --dir "$work" --out "$work/report.json" "$@" >"$work/log" 2>&1 &
bench=$!
until from=$(grep -oP 'from Unix time \K[0-9]+' "$work/log"); do
    kill -0 $bench || { cat "$work/log"; exit 1; }
    sleep 0.1
done
server=$(pgrep --parent $bench --full ' serve ' | tail -1)
while [ "$(date +%s)" -le "$from" ]; do sleep 0.05; done
for _ in $(seq 14); do
    kill -STOP "$server"; sleep 0.2; kill -CONT "$server"; sleep 0.8
done
wait $bench || cat "$work/log"
python3 - "$work/report.json" <<'END'
import json, sys
report = json.load(open(sys.argv[1]))
phase = report["phases"][0]
waits, batch = phase["wait_ms"], phase["per_batch"]
print(json.dumps({"batches_per_s": report["batches_per_s"], "read_errors": report["read_errors"], **waits,
    "batch_mb": round(batch["nodes"] * 1024 / 1e6), "hedges": batch["hedges"],
    "worst_over_p50": round(waits["worst"] / waits["p50"], 2)}))
END
