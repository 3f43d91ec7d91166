#!/usr/bin/env bash
# One server on one core holds M with 256 floats a node. One trainer reads from it through a socket, first
# with all rows in memory, and then with memory for half of them.
# Usage: half.sh SHOAL OUT [MORE ARGUMENTS OF shoal bench]
set -euo pipefail
shoal=$1 out=$2 more=("${@:3}") address=127.0.0.1:7400 dir=$(mktemp -d)
graph=(--nodes 5000000 --edges 100000000 --dim 256 --seed 7) row_bytes=$((5000000 * 256 * 4))
taskset --cpu-list 0 "$shoal" serve --listen $address --cluster $address --data "$dir/data" 2>"$dir/log" &
server=$!
trap 'kill $server; wait $server; rm -rf "$dir"' EXIT

private_bytes() { echo $(($(awk '/RssAnon/ {print $2}' /proc/$server/status) * 1024)); }
read_bytes() { awk '/^read_bytes/ {print $2}' /proc/$server/io; }
measure() {
    local before
    before=$(read_bytes)
    taskset --cpu-list "1-$(($(nproc) - 1))" "$shoal" bench --size M "${graph[@]}" --cluster $address --logs "$dir/$1" \
        --trainers 1 --sockets-only --cache-percent 0 --edges-per-second 0 --timeout 300s --phases throughput \
        --warm-up 30s --duration 60s --label "$1" --out "$out/$1.json" "${more[@]}"
    echo "$1: $(private_bytes) bytes of memory, $(($(read_bytes) - before)) bytes read from disk"
}

until "$shoal" status --cluster $address >/dev/null 2>&1; do sleep 1; done
"$shoal" import --cluster $address --generate payments "${graph[@]}" --partitions 8 >&2
sleep 30
measure all-rows
# A server keeps a tenth of its limit free.
prlimit --pid $server --rss=$((($(private_bytes) - row_bytes / 2) * 10 / 9))
measure half-the-rows
