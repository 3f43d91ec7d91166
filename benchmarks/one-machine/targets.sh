#!/bin/bash
# Compares two checkouts on cores 0 to 15, in three alternating rounds: targets.sh OLDER NEWER SEED CASE...
#
# Run `make build` in both first. The cases of one call must share a graph, and these do:
#   same-host tls tls-paused one-batch | timed-same-host timed-tls | real-tls | 8-bits-tls one-trainer
# Every batch is checked, and each run gets a line as in targets.csv. It needs 32 cores. SIZE=S is a rehearsal.
set -u
declare -A checkouts=([older]=$(realpath "$1") [newer]=$(realpath "$2")) ports=([older]=${PORT:-12000} [newer]=$((${PORT:-12000} + 10)))
export SEED=$3
here=$(realpath "$(dirname "$0")") top=$(mktemp -d) size=${SIZE:-M} cases=("${@:4}") checks=()
[ "$size" = M ] && nodes=5000000 || nodes=200000

# Makes all that follows be about one of the checkouts.
turn_to() {
    side=$1 dir=$top/$1 cluster=127.0.0.1:${ports[$1]} shoal=${checkouts[$1]}/.venv/bin/shoal
    cd "${checkouts[$1]}" || exit
    [ -d "$dir" ] || { mkdir "$dir" && $shoal keys --out "$dir/keys" >/dev/null; }
    export SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token")
    # A build that cannot store 8 bits converts them from 32, and its speed does not depend on what rows hold.
    local real= narrow= read_narrow="--dtype float8_e4m3fn"
    if $shoal bench --help | grep -q -- --stored; then
        real="--rows tabular" narrow="--rows normal --dtype float8_e4m3fn" read_narrow="$narrow --stored"
    fi
    case ${cases[0]} in
    timed-*) imported="--with-times=all --row-step=86400000" read=--timed ;;
    real-tls) imported="--dim 256 $real" read=$imported ;;
    8-bits-tls | one-trainer) imported="--dim 256 $narrow" read="--dim 256 $read_narrow" ;;
    *) imported= read= ;;
    esac
}

servers() { pgrep -f "serve.*$dir/cluster"; }
move_servers_to() { for server in $(servers); do taskset -acp "$1" "$server" >/dev/null 2>&1; done; }

start() {
    taskset -c 0-15 $shoal up --dir "$dir/cluster" --servers 8 --port "${cluster#*:}" &&
        $shoal import --cluster "$cluster" --generate payments --nodes $nodes --edges $((20 * nodes)) --seed "$SEED" $imported
}

# Stops the cluster, and begins to check its runs.
finish() {
    [ -d "$dir/cluster" ] || return 0
    $shoal down --dir "$dir/cluster" >/dev/null 2>&1
    local done=$(mktemp -d -p "$dir")
    mv "$dir/logs" "$done"
    {
        timeout -k 5 300 $shoal bench report --logs "$done/logs" --out "$done/reports" >/dev/null 2>&1
        for report in "$done"/reports/*.json; do
            python3 "$here/lines.py" "$report" | sed "s/_/,/; s/_/,/; 1s/$/,$(cat "$top/$(basename "$report" .json).cores")/"
        done
    } &
    checks+=($!)
    rm -rf "$dir/cluster"
}

wait_for_checks() {
    [ ${#checks[@]} = 0 ] || wait "${checks[@]}"
    checks=()
}

# How many of the 16 cores are busy while a run is measured.
busy_cores() {
    ticks() { awk '/^cpu([0-9]|1[0-5]) / { sum += $2 + $3 + $4 + $7 + $8 } END { print sum }' /proc/stat; }
    timeout 60 sh -c "until grep -q 'measured for' '$top/$LABEL.log'; do sleep 0.1; done"
    sleep 4.5 && before=$(ticks) && sleep 5
    awk "BEGIN { printf \"%.1f\", ($(ticks) - $before) / 5 / $(getconf CLK_TCK) }"
}

pause_a_server() {
    local server=$(servers | tail -n 1)
    trap "kill -CONT $server" EXIT
    while sleep 0.8 && kill -STOP "$server"; do sleep 0.2 && kill -CONT "$server"; done
}

run() {
    local common=(--cluster "$cluster" --dir "$dir" --logs "$dir/logs" --check-later)
    bench() {
        timeout -k 5 120 taskset -c 0-15 $shoal bench --size "$size" --seed "$SEED" --phases "${PHASE:-throughput}" \
            --warm-up 4s --duration 6s --label "$LABEL" "${common[@]}" $read "$@"
    }
    busy_cores >"$top/$LABEL.cores" &
    case $1 in
    same-host | timed-same-host) bench ;;
    tls | timed-tls | real-tls | 8-bits-tls) bench --sockets-only ;;
    tls-paused) pause_a_server & local pauser=$!; bench --sockets-only; kill $pauser ;;
    one-batch) PHASE=one-batch bench --sockets-only ;;
    one-trainer) CORES=16-23 timeout -k 5 120 "$here/one-trainer.sh" sockets "${common[@]}" ${read#--dim 256} ;;
    *) echo "there is no such case" && return 2 ;;
    esac
}

logged() { "$@" >"$top/$LABEL.log" 2>&1 || { echo "$LABEL failed:"; tail -n 3 "$top/$LABEL.log"; false; }; }

trap 'for side in older newer; do turn_to $side; finish; done; wait_for_checks; rm -rf "$top"' EXIT
export LABEL
for round in $(seq "${ROUNDS:-3}"); do
    for side in older newer; do
        turn_to $side
        [ -d "$dir/cluster" ] || LABEL=${side}_import logged start || exit
        wait_for_checks
        move_servers_to 0-15
        for case in "${cases[@]}"; do
            LABEL=${side}_${round}_$case
            logged run "$case"
        done
        # Every run writes the same times, so a graph with times is imported afresh for each round.
        if [ "$read" = --timed ]; then finish; else move_servers_to 24-31; fi
    done
done
