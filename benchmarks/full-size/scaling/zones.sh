#!/usr/bin/env bash
# One zone of four is lost under load, and then the servers are doubled under load. Every batch is checked.
# Usage: zones.sh SEED. It needs 32 cores.
#
# Two servers share each core, and the trainers have 24 others, so that the servers are the limit.
set -euo pipefail
seed=$1 shoal=${BIN:-target/release}/shoal port=${PORT:-7400} dir=$(mktemp -d)
graph=(--nodes 1000000 --edges 20000000 --dim 64 --seed "$seed")
founders=$(seq -s, -f '127.0.0.1:%g' "$port" $((port + 7)))
pids=()
trap 'kill -KILL "${pids[@]}" 2>/dev/null; sleep 1; rm -rf "$dir"' EXIT

start() {
    for n in "$@"; do
        taskset -c $((n / 2)) "$shoal" serve --listen "127.0.0.1:$((port + n))" --data "$dir/$n" \
            --cluster "$founders" --zone $((n % 4)) 2>>"$dir/$n.log" &
        pids[n]=$!
        disown
    done
}
until_healthy() { until "$shoal" status --cluster "$founders" >/dev/null 2>&1; do sleep 0.5; done; }
run() {
    taskset -c 8-31 "$shoal" bench --cluster "$founders" --logs "$dir/logs" --check-later "${graph[@]}" \
        --trainers 12 --sockets-only --phases throughput --warm-up 2s --duration "$2" --label "$1" >/dev/null 2>&1
}

start {0..7}
until_healthy
"$shoal" import --cluster "$founders" --generate payments "${graph[@]}" >/dev/null 2>&1
sleep 3 && until_healthy

run 1-eight-servers 6s
run 2-zone-lost 6s &
sleep 4 && kill -KILL "${pids[0]}" "${pids[4]}" && wait $!
start 0 4
until_healthy
run 3-doubling 12s &
load=$!
sleep 2 && start {8..15} && wait $load
until_healthy
run 4-sixteen-servers 6s

"$shoal" bench report --logs "$dir/logs" --out "$dir/out" >/dev/null 2>&1 || true
python3 "$(dirname "$0")/../../one-machine/lines.py" "$dir"/out/*.json
