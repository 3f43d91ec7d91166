#!/bin/bash
# The timed variant of M beside the plain job and PyG, on cores 0 to 15: timed.sh SEED OUT
#
# The cases take turns, three times over, and every batch of Shoal's is checked afterwards. The reports go
# to the folder OUT, and a line for each run is printed. PYTHON must have PyG, pyg-lib, pyarrow and shoal.
set -eu
seed=$1 out=$2 here=$(dirname "$0")
shoal=${SHOAL:-target/release/shoal} size=${SIZE:-M} port=${PORT:-12000} python=${PYTHON:-python3}
case $size in S) nodes=200000 ;; M) nodes=5000000 ;; esac
graph=(--nodes $nodes --edges $((20 * nodes)) --seed "$seed")
times=(--with-times all --row-step 86400000)
mkdir -p "$out"
dir=$(mktemp -d)
stop() { for cluster in "$dir"/cluster-*; do "$shoal" down --dir "$cluster" >&2; done; }
trap 'stop; rm -rf "$dir"' EXIT
on_16_cores() { taskset -c 0-15 "$@"; }

# cluster NUMBER GRAPH [arguments for import]
cluster() {
    on_16_cores "$shoal" up --dir "$dir/cluster-$1" --servers 8 --port $((port + 10 * $1)) >&2
    "$shoal" import --cluster "127.0.0.1:$((port + 10 * $1))" --generate "$2" "${graph[@]}" \
        --memory 16GiB "${@:3}" >&2
}

# bench NUMBER LABEL [arguments for bench]
bench() {
    on_16_cores "$shoal" bench --cluster "127.0.0.1:$((port + 10 * $1))" --logs "$dir/logs" \
        --check-later --size "$size" --seed "$seed" --phases throughput --warm-up 3s \
        --label "$2" "${@:3}" >&2
}

"$shoal" generate payments "${graph[@]}" --with-times all --out "$dir/files" >&2
"$python" "$here/../peers/arrays.py" "$dir/files" &
cluster 0 payments
cluster 1 payments "${times[@]}"
wait $!
for round in 1 2 3; do
    bench 0 "plain-$round" --duration 10s
    bench 1 "timed-$round" --duration 10s --timed
    on_16_cores "$python" "$here/../peers/pyg.py" "$dir/files" timed >"$out/pyg-$round.txt"
done
bench 1 timed-sockets --duration 6s --timed --sockets-only
bench 0 plain-sockets --duration 6s --sockets-only
stop
rm -rf "$dir"/cluster-* "$dir/files"

cluster 2 hub "${times[@]}"
for round in 1 2 3; do
    for edges in $((nodes / 1000)) $nodes; do
        bench 2 "hub-$edges-$round" --duration 4s --timed --graph hub --seeds hub --hub-edges "$edges"
    done
done
stop
"$shoal" bench report --logs "$dir/logs" --out "$out" >&2 || true
python3 "$here/lines.py" "$out"/*.json
cat "$out"/pyg-*.txt
