#!/bin/bash
# The share of M's batches that the write load takes: cost.sh SEED OUT
#
# One cluster, on cores 0 to 15, runs without writes, with them, and without again. Then every batch is
# checked, the reports go to OUT, and a line for each is printed, by ../one-machine/lines.py.
set -eu
seed=$1 out=$2
shoal=${SHOAL:-target/release/shoal} port=${PORT:-13000}
dir=$(mktemp -d)
trap '"$shoal" down --dir "$dir/cluster" >&2; rm -rf "$dir"' EXIT
timed() { taskset -c 0-15 "$shoal" "$@" >&2; }

# run LABEL DURATION [arguments for bench]
run() {
    timed bench --cluster "127.0.0.1:$port" --logs "$dir/logs" --check-later --size M --seed "$seed" \
        --phases throughput --label "$1" --warm-up 3s --duration "$2" "${@:3}"
}

timed up --dir "$dir/cluster" --servers 8 --port "$port"
timed import --cluster "127.0.0.1:$port" --generate payments --nodes 5000000 --edges 100000000 --seed "$seed"
run none-1 8s --edges-per-second 0
run writes 24s
run none-2 8s --edges-per-second 0
"$shoal" down --dir "$dir/cluster" >&2
"$shoal" bench report --logs "$dir/logs" --out "$out" >&2
python3 "$(dirname "$0")/../one-machine/lines.py" "$out"/*.json
