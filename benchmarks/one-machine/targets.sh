#!/bin/bash
# One turn of one checkout at the cases that have targets, on cores 0 to 15: targets.sh SEED CASE...
#
# Run it in the checkout to be measured, after `make build` there. The cases are same-host, tls, tls-paused, timed-same-host,
# timed-tls, real-tls, 8-bits-tls, one-trainer and one-batch. Neighbors that read the same graph share a cluster.
# Each case's batches are checked on all cores, and it gets a line as in targets.csv. SIZE=S is a rehearsal.
set -u
export SEED=$1
shoal=.venv/bin/shoal here=$(dirname "$0") dir=$(mktemp -d) size=${SIZE:-M} cluster=127.0.0.1:${PORT:-12000}
[ "$size" = M ] && nodes=5000000 || nodes=200000
trap 'finish; rm -rf "$dir"' EXIT
$shoal keys --out "$dir/keys" >/dev/null
export SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token")

# An older build stores 32 bits and converts them, and its speed does not depend on what rows hold.
if $shoal bench --help | grep -q -- --stored; then
    real="--rows tabular" narrow="--rows normal --dtype float8_e4m3fn" read_narrow="$narrow --stored"
else
    real= narrow= read_narrow="--dtype float8_e4m3fn"
fi

# Stops the cluster, and checks its runs.
finish() {
    [ -d "$dir/cluster" ] || return 0
    $shoal down --dir "$dir/cluster" >/dev/null 2>&1
    timeout -k 5 300 $shoal bench report --logs "$dir/logs" --out "$dir/reports" >/dev/null 2>&1
    for report in "$dir"/reports/*.json; do
        echo "$(python3 "$here/lines.py" "$report"),$(cat "$dir/$(basename "$report" .json).cores" 2>/dev/null)"
    done
    rm -rf "$dir"/{cluster,logs,reports}
}

graph=none
use() {
    [ "$graph" = "$*" ] && return
    finish >&3
    graph=$*
    taskset -c 0-15 $shoal up --dir "$dir/cluster" --servers 8 --port "${cluster#*:}" &&
        $shoal import --cluster "$cluster" --generate payments --nodes $nodes --edges $((20 * nodes)) --seed "$SEED" "$@"
}

# How many of the 16 cores are busy in the middle of a case.
busy_cores() {
    ticks() { awk '/^cpu([0-9]|1[0-5]) / { sum += $2 + $3 + $4 + $7 + $8 } END { print sum }' /proc/stat; }
    timeout 60 sh -c "until grep -q 'measured for' '$dir/$case.log'; do sleep 0.1; done"
    sleep 6 && before=$(ticks) && sleep 8
    awk "BEGIN { printf \"%.1f\", ($(ticks) - $before) / 8 / $(getconf CLK_TCK) }"
}

pause_a_server() {
    local server=$(pgrep -f "serve.*$dir/cluster" | tail -n 1)
    trap "kill -CONT $server" EXIT
    while sleep 0.8 && kill -STOP "$server"; do sleep 0.2 && kill -CONT "$server"; done
}

run() {
    local common=(--cluster "$cluster" --dir "$dir" --logs "$dir/logs" --check-later)
    bench() {
        busy_cores >"$dir/$case.cores" &
        timeout -k 5 120 taskset -c 0-15 $shoal bench --size "$size" --seed "$SEED" --phases "${PHASE:-throughput}" \
            --warm-up 5s --duration 10s --label "$case" "${common[@]}" "$@"
    }
    case $case in
    same-host) use && bench ;;
    tls) use && bench --sockets-only ;;
    tls-paused) use && { pause_a_server & local pauser=$!; bench --sockets-only; kill $pauser; } ;;
    one-batch) use && PHASE=one-batch bench --sockets-only ;;
    timed-same-host) use --with-times=all --row-step=86400000 && bench --timed ;;
    timed-tls) use --with-times=all --row-step=86400000 && bench --timed --sockets-only ;;
    real-tls) use $real --dim 256 && bench --dim 256 $real --sockets-only ;;
    8-bits-tls) use --dim 256 $narrow && bench --dim 256 $read_narrow --sockets-only ;;
    one-trainer) use --dim 256 $narrow && CORES=16-23 "$here/one-trainer.sh" sockets "${common[@]}" $read_narrow ;;
    *) echo "there is no such case" && return 2 ;;
    esac
}

exec 3>&1
for case in "${@:2}"; do
    run >"$dir/$case.log" 2>&1 || { echo "$case failed:"; tail -n 3 "$dir/$case.log"; }
done
