#!/bin/bash
# One turn of one checkout at the variants of the main job, on cores 0 to 15: cases.sh SEED CASE...
#
# Run it in the checkout to be measured, after `make build` there. The cases are plain, flat, timed, one-trainer-same-host,
# and four with 256 floats: float32, bfloat16, float8_e4m3fn and one-trainer-sockets. Those four share a cluster, so
# name them last. Every batch is checked afterwards on all cores, and a line is printed for each run, as in cases.csv.
set -u
export SEED=$1
shoal=.venv/bin/shoal here=$(dirname "$0") dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
later=(--dir "$dir" --logs "$dir/logs" --check-later)
wide=(--cluster 127.0.0.1:12000)
pinned() { timeout -k 5 120 taskset -c 0-15 "$@"; }
bench() { pinned $shoal bench --size M --seed "$SEED" --phases throughput --warm-up 4s --duration 10s "${later[@]}" --label "$@"; }

start_wide_cluster() {
    [ -d "$dir/wide" ] && return
    taskset -c 0-15 $shoal up --dir "$dir/wide" --servers 8 --port 12000 &&
        $shoal import "${wide[@]}" --generate payments --dim 256 --nodes 5000000 --edges 100000000 --seed "$SEED"
}

run() {
    case $1 in
    plain) bench plain ;;
    flat) bench flat --graph flat ;;
    timed) bench timed --timed ;;
    one-trainer-same-host) pinned "$here/one-trainer.sh" same-host "${later[@]}" ;;
    one-trainer-sockets) start_wide_cluster && pinned "$here/one-trainer.sh" sockets "${later[@]}" "${wide[@]}" ;;
    *) start_wide_cluster && bench "256-$1" "${wide[@]}" --dim 256 --dtype "$1" ;;
    esac
}

for case in "${@:2}"; do
    run "$case" >"$dir/$case.log" 2>&1 || { echo "$case failed:"; tail -n 3 "$dir/$case.log"; }
done
[ -d "$dir/wide" ] && $shoal down --dir "$dir/wide" >/dev/null 2>&1
timeout -k 5 300 $shoal bench report --logs "$dir/logs" --out "$dir/reports" 2>&1 | grep -i error
for report in "$dir"/reports/*.json; do
    nodes=$(python3 -c 'import json, sys; print(round(json.load(sys.stdin)["phases"][0]["per_batch"]["nodes"]))' <"$report")
    echo "$(python3 "$here/lines.py" "$report"),$nodes"
done
