#!/bin/bash
# One suite of runs of M, on cores 0 to 15: run.sh SUITE SEED OUT
#
# Every batch is checked once the servers have stopped. The reports go to the folder OUT, and a line for
# each of their phases, as in first-version/runs.csv, is printed.
set -eu
suite=$1 seed=$2 out=$3
shoal=${SHOAL:-target/release/shoal} size=${SIZE:-M} port=${PORT:-12000}
case $size in S) nodes=200000 ;; M) nodes=5000000 ;; esac
mkdir -p "$out"
dir=$(mktemp -d)
shopt -s nullglob
stop() { for cluster in "$dir"/cluster-*; do "$shoal" down --dir "$cluster" >&2; done; }
trap 'stop; rm -rf "$dir"' EXIT
timed() { taskset -c 0-15 "$shoal" "$@" >&2; }

# long LABEL [arguments for bench]: 60 s, on a cluster of its own
long() {
    timed bench --logs "$dir/logs" --check-later --size "$size" --seed "$seed" --label "$1" \
        --warm-up 4s "${@:2}" || echo "$1 failed"
}

# cluster NUMBER GRAPH DIM [arguments for import]
cluster() {
    timed up --dir "$dir/cluster-$1" --servers 8 --port $((port + 10 * $1))
    timed import --cluster "127.0.0.1:$((port + 10 * $1))" --generate "$2" --dim "$3" \
        --nodes $nodes --edges $((20 * nodes)) --seed "$seed" "${@:4}"
}

# short NUMBER LABEL [arguments for bench]: on that cluster
short() {
    long "$2" --cluster "127.0.0.1:$((port + 10 * $1))" "${@:3}"
}

secured() {
    SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token") "$@"
}

rate=(--phases throughput)
sockets=(--phases throughput --sockets-only --duration 6s)
case $suite in
headline)
    long same-host "${rate[@]}"
    long sockets "${rate[@]}" --sockets-only
    cluster 0 payments 64
    short 0 idle --phases one-batch,one-seed --edges-per-second 0 --duration 4s
    short 0 same-host-home "${rate[@]}" --seeds home --duration 20s
    short 0 half-load --phases throughput,waits --duration 10s
    ;;
flat | wide)
    if [ "$suite" = flat ]; then graph=flat dim=64; else graph=payments dim=256; fi
    cluster 0 $graph $dim
    for round in 1 2 3; do
        short 0 "$suite-cache-$round" "${sockets[@]}" --graph $graph --dim $dim
        short 0 "$suite-no-cache-$round" "${sockets[@]}" --graph $graph --dim $dim --cache-percent 0
    done
    ;;
layout)
    "$shoal" keys --out "$dir/keys" >&2
    cluster 0 payments 64
    cluster 1 payments 64 --partitioner hash
    secured cluster 2 payments 64
    for round in 1 2 3; do
        short 0 "locality-$round" "${sockets[@]}"
        secured short 2 "tls-$round" "${sockets[@]}"
        short 1 "hash-$round" "${sockets[@]}"
        short 0 "pooled-$round" "${sockets[@]}" --cache-pool 16
        short 1 "hash-home-$round" "${sockets[@]}" --seeds home
        short 0 "locality-home-$round" "${sockets[@]}" --seeds home
    done
    ;;
esac
stop
"$shoal" bench report --logs "$dir/logs" --out "$out" >&2 || true
python3 "$(dirname "$0")/lines.py" "$out"/*.json
