#!/bin/bash
# What writes cost on M, and how long they wait: run.sh SEED OUT
#
# The runs follow one another against one cluster, on cores 0 to 15. Then the servers stop, every batch
# is checked, and the reports go to OUT.
set -eu
seed=$1 out=$2
shoal=${SHOAL:-target/release/shoal} size=${SIZE:-M} port=${PORT:-13000}
case $size in S) nodes=200000 ;; M) nodes=5000000 ;; esac
dir=$(mktemp -d)
trap '"$shoal" down --dir "$dir/cluster"; rm -rf "$dir"' EXIT
timed() { taskset -c 0-15 "$shoal" "$@"; }

# run LABEL [arguments for bench]
run() {
    timed bench --cluster "127.0.0.1:$port" --logs "$dir/logs" --check-later --size "$size" --seed "$seed" \
        --label "$1" --warm-up 3s --duration "${DURATION:-8s}" "${@:2}" || echo "$1 failed"
}

timed up --dir "$dir/cluster" --servers 8 --port "$port"
timed import --cluster "127.0.0.1:$port" --generate payments --nodes $nodes --edges $((20 * nodes)) --seed "$seed"
# The graph grows, which slows batches. So each run with writes lies between two without.
none=(--phases throughput --edges-per-second 0)
run none-1 "${none[@]}"
run writes --phases throughput
run none-2 "${none[@]}"
run hub --phases throughput --half-to-hub
run million --phases writes,one-seed --edges-per-second 1000000 --writers 2
"$shoal" down --dir "$dir/cluster"
"$shoal" bench report --logs "$dir/logs" --out "$out"
