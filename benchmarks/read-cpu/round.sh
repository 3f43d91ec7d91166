#!/bin/bash
# One round of short runs of M on cores 0 to 15: round.sh SHOAL DIR SEED CASE...
#
# The first round imports into DIR, and later ones start the same cluster again. The cases are same-host,
# sockets, bfloat16 (over sockets) and tls (over sockets, and last). The case `report` checks every batch of all the
# rounds so far, and prints a line for each run, as in runs.csv.
set -eu
shoal=$1 dir=$2 seed=$3 address=127.0.0.1:12000
timed() { taskset -c 0-15 "$shoal" "$@" >&2; }
up() { timed up --dir "$dir/cluster" --servers 8 --port 12000; }
down() { timed down --dir "$dir/cluster"; }
run() {
    timed bench --cluster $address --size M --seed "$seed" --logs "$dir/logs" --check-later \
        --phases throughput --duration 8s --label "$1-$(date +%H%M%S)" "${@:2}"
}

mkdir -p "$dir"
up
if [ ! -d "$dir/keys" ]; then
    "$shoal" keys --out "$dir/keys" >&2
    "$shoal" import --cluster $address --generate payments --dim 64 --nodes 5000000 --edges 100000000 --seed "$seed" >&2
fi
for case in "${@:4}"; do
    case $case in
    same-host) run "$case" --warm-up 8s ;;
    sockets) run "$case" --warm-up 3s --sockets-only ;;
    bfloat16) run "$case" --warm-up 3s --sockets-only --dtype bfloat16 ;;
    tls) (
        down
        # A cluster remembers its keys, and the next round must start without them.
        cp "$dir/cluster/cluster.json" "$dir/plain.json"
        export SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token")
        up
        run "$case" --warm-up 4s --sockets-only
        down
        cp "$dir/plain.json" "$dir/cluster/cluster.json"
    ) ;;
    esac
done
down
if [ "$case" = report ]; then
    "$shoal" bench report --logs "$dir/logs" --out "$dir/reports" >&2 || true
    python3 "$(dirname "$0")/../one-machine/lines.py" "$dir"/reports/*.json
fi
