#!/bin/bash
# Short runs of M that differ in one thing, for ratios: run.sh SUITE SEED OUT
#
# The runs of a suite follow one another against the same clusters, on cores 0 to 15. Then the servers
# stop, every batch is checked, and the reports go to OUT.
set -eu
suite=$1 seed=$2 out=$3
shoal=${SHOAL:-target/release/shoal} size=${SIZE:-M} port=${PORT:-12000}
case $size in S) nodes=200000 ;; M) nodes=5000000 ;; esac
dir=$(mktemp -d)
stop() { for cluster in "$dir"/cluster-*; do "$shoal" down --dir "$cluster"; done; }
trap 'stop; rm -rf "$dir"' EXIT
timed() { taskset -c 0-15 "$shoal" "$@"; }

# cluster NUMBER GRAPH DIM [arguments for import]
cluster() {
    timed up --dir "$dir/cluster-$1" --servers 8 --port $((port + 10 * $1))
    timed import --cluster "127.0.0.1:$((port + 10 * $1))" --generate "$2" --dim "$3" \
        --nodes $nodes --edges $((20 * nodes)) --seed "$seed" "${@:4}"
}

# run NUMBER LABEL [arguments for bench]
run() {
    timed bench --cluster "127.0.0.1:$((port + 10 * $1))" --logs "$dir/logs" --check-later \
        --size "$size" --seed "$seed" --label "$2" --warm-up 3s --duration "${DURATION:-8s}" "${@:3}" ||
        echo "$2 failed"
}

secured() {
    SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token") "$@"
}

rate=(--phases throughput)
sockets=(--phases throughput --sockets-only)
case $suite in
main)
    cluster 0 payments 64
    run 0 same-host "${rate[@]}"
    run 0 no-writes --phases throughput,one-batch,one-seed --edges-per-second 0
    run 0 same-host-home "${rate[@]}" --seeds home
    run 0 sockets "${sockets[@]}"
    run 0 sockets-pooled "${sockets[@]}" --cache-pool 16
    run 0 writes-alone --phases writes,one-seed --edges-per-second 1000000 --writers 2
    ;;
flat | wide)
    if [ "$suite" = flat ]; then graph=flat dim=64; else graph=payments dim=256; fi
    cluster 0 $graph $dim
    for repeat in 1 2 3; do
        run 0 "$suite-cache-$repeat" "${sockets[@]}" --graph $graph --dim $dim
        run 0 "$suite-no-cache-$repeat" "${sockets[@]}" --graph $graph --dim $dim --cache-percent 0
    done
    ;;
layout)
    "$shoal" keys --out "$dir/keys"
    cluster 0 payments 64
    cluster 1 payments 64 --partitioner hash
    secured cluster 2 payments 64
    for repeat in 1 2 3; do
        run 0 "locality-$repeat" "${sockets[@]}"
        secured run 2 "tls-$repeat" "${sockets[@]}"
        run 1 "hash-$repeat" "${sockets[@]}"
        run 0 "locality-home-$repeat" "${sockets[@]}" --seeds home
        run 1 "hash-home-$repeat" "${sockets[@]}" --seeds home
    done
    ;;
esac
stop
"$shoal" bench report --logs "$dir/logs" --out "$out"
