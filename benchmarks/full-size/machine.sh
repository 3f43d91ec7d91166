#!/bin/bash
# What one machine does in a benchmark on separate machines. Run the same command on all at once:
#
#   machine.sh import                   start the servers and import the graph
#   machine.sh stop                     kill the servers
#   machine.sh upgrade                  start the servers and begin to use this release's formats
#   machine.sh keep COPY                kill the servers, and keep a copy of their data under this name
#   machine.sh run LABEL [ARGUMENTS]    start the servers cold, make one run, and stop them
#   machine.sh tcp LABEL [ARGUMENTS]    measure bare TCP from the servers' machines to the trainers'
#   machine.sh serve                    start this machine's servers again, after a fault
#   machine.sh resume                   wake them after a pause
#
# ARGUMENTS go to `shoal bench conductor` or `tcp-pull`. The environment says the rest:
#
#   SHOAL       the binary, with shoal-tools beside it
#   KEYS        the folder that `shoal keys` made
#   WORK        a folder for this machine's data and logs
#   HOSTS       the servers' machines, separated by spaces
#   CONDUCTOR   the machine that imports, conducts and writes
#   NAME        this machine's name
#   TRAINERS    how many trainers there are in all, and TRAINERS_HERE how many on this machine
#   GRAPH       the generator's arguments, such as --nodes 50000000 --edges 1000000000 --seed 1
#   Optional: SCORERS_HERE, PORT, SERVERS_PER_HOST, ZONES, WATCHERS, TCP_SECONDS, WORKLOAD (a size other than L), and SERVE and IMPORT (more arguments).
#   If HOSTS has grown since the import, FOUNDERS says how many there were then. `serve` makes the others join.
#
# These three are optional, and are about one run:
#
#   WARM        if set, the run uses the servers that are running, and leaves them running.
#   FROM        a COPY to start from, so that no run sees another's writes. The run's logs then get
#               the folder logs/LABEL, and each such folder must be checked by itself.
#   FAULT       a phase's number, an action, and a zone or a machine, as in "2 KILL zone-1". From the
#               start of that phase, the servers there are killed (KILL), paused (STOP), or paused
#               for 200 ms in every second (STUTTER) or for 18 ms in every 20 (CRAWL).
#
# Each run also leaves LABEL.NAME.cpu among its logs: the time and the first line of /proc/stat, every
# second. That shows how busy the machine was, and how much time its hypervisor took.
set -u
read -ra hosts <<<"$HOSTS"
port=${PORT:-7400} per_host=${SERVERS_PER_HOST:-1} trainers_here=${TRAINERS_HERE:-0}
conductor=$CONDUCTOR:$((port + 90)) logs=$WORK/logs
read -r fault_phase fault_action fault_place <<<"${FAULT:-}"
mkdir -p "$logs"
ulimit -n "$(ulimit -Hn)"

index= addresses=()
for at in "${!hosts[@]}"; do
    [ "${hosts[at]}" = "$NAME" ] && index=$at
    ((at < ${FOUNDERS:-${#hosts[@]}})) || continue
    for ((n = 0; n < per_host; n++)); do addresses+=("${hosts[at]}:$((port + n))"); done
done
SHOAL_CLUSTER=$(IFS=,; echo "${addresses[*]}") SHOAL_TOKEN=$(cat "$KEYS/admin.token")
export SHOAL_CLUSTER SHOAL_TOKEN SHOAL_TLS_CA=$KEYS/ca.pem

start_servers() {
    [ -n "$index" ] || return 0
    : >"$WORK/pids"
    for ((n = 0; n < per_host; n++)); do
        "$SHOAL" serve --listen "0.0.0.0:$((port + n))" --advertise "$NAME:$((port + n))" \
            --data "$WORK/data-$n" --cluster "$SHOAL_CLUSTER" --keys "$KEYS/server" \
            ${ZONES:+--zone "zone-$((index % ZONES))"} ${SERVE:-} >>"$WORK/server-$n.log" 2>&1 &
        echo $! >>"$WORK/pids"
    done
}

stop_servers() {
    [ -s "$WORK/pids" ] || return 0
    xargs kill -KILL <"$WORK/pids"
    for pid in $(cat "$WORK/pids"); do tail --pid "$pid" --sleep-interval 0.1 -f /dev/null; done
    : >"$WORK/pids"
} 2>/dev/null

until_healthy() {
    until "$SHOAL" status >/dev/null 2>&1; do sleep 1; done
}

record_cpu() {
    while read -r line </proc/stat; do echo "$EPOCHREALTIME $line" && sleep 1; done
}

# The conductor's machine signals to the others by listening on a port: one while the run lasts, and
# another once the fault is due.
running=$((port + 92)) faulty=$((port + 93))

is_on() {
    (: <"/dev/tcp/$CONDUCTOR/$1") 2>/dev/null
}

announce_fault() {
    [ -n "$fault_phase" ] || exec sleep infinity
    until [ "$(grep -c 'measured for' "$logs/$1.conductor")" -ge "$fault_phase" ]; do sleep 0.05; done
    exec "$SHOAL" bench tcp-source --listen "0.0.0.0:$faulty"
}

inflict_fault() {
    [ -n "$index" ] && [[ $fault_place == "$NAME" || $fault_place == "zone-$((index % ${ZONES:-1}))" ]] || return 0
    until is_on $faulty; do sleep 0.1; done
    echo "$EPOCHREALTIME $fault_action" >"$logs/$1.$NAME.events"
    case $fault_action in
    STUTTER) while is_on $faulty; do pulse 1 0.2 0.8; done ;;
    CRAWL) while is_on $faulty; do pulse 50 0.018 0.002; done ;;
    *) xargs kill "-$fault_action" <"$WORK/pids" ;;
    esac
}

# Pauses the servers so many times, for so many seconds, with so many seconds in between. It waits by
# reading from a pipe that stays empty, because starting `sleep` would take too long.
pulse() {
    local pids=$(<"$WORK/pids") turn
    for ((turn = 0; turn < $1; turn++)); do
        kill -STOP $pids && read -rt "$2"
        kill -CONT $pids && read -rt "$3"
    done <> <(:)
}

keep() {
    stop_servers
    [ -n "$index" ] || return 0
    rm -rf "$WORK/copy-$1" && mkdir "$WORK/copy-$1" && cp -a "$WORK"/data-* "$WORK/copy-$1"
}

start_from() {
    [ -n "$index" ] || return 0
    [ -d "$WORK/copy-$1" ] || { echo "there is no copy named $1" >&2; exit 1; }
    rm -rf "$WORK"/data-* && cp -a "$WORK/copy-$1"/data-* "$WORK" && sync
}

run() {
    local roles=()
    role() {
        "$SHOAL" bench "$@" --join "$conductor" --logs "$logs" >>"$WORK/roles.log" 2>&1 &
        roles+=($!)
    }
    if [ -n "${FROM:-}" ]; then
        start_from "$FROM"
        logs=$logs/$1 && mkdir -p "$logs"
    fi
    [ -n "${WARM:-}" ] || start_servers
    record_cpu >"$logs/$1.$NAME.cpu" &
    local recorder=$!
    inflict_fault "$1" &
    if [ "$NAME" = "$CONDUCTOR" ]; then
        until_healthy
        # The other machines keep their servers until this port closes, for the last writes' sake.
        "$SHOAL" bench tcp-source --listen "0.0.0.0:$running" &
        local beacons=($!)
        : >"$logs/$1.conductor"
        announce_fault "$1" &
        beacons+=($!)
        role writer
        role writer
        "$SHOAL" bench conductor --listen "0.0.0.0:$((port + 90))" --cluster "$SHOAL_CLUSTER" \
            --logs "$logs" --size "${WORKLOAD:-L}" $GRAPH --trainers "$TRAINERS" --writers 2 \
            --watchers "${WATCHERS:-${#hosts[@]}}" --label "$@" 2>&1 | tee -a "$logs/$1.conductor"
    fi
    # The import puts partition p on server p, so that is the home of the trainers beside it.
    for ((n = 0; n < trainers_here; n++)); do
        role trainer ${index:+--home $((index * per_host + n % per_host))}
    done
    for ((n = 0; n < ${SCORERS_HERE:-0}; n++)); do role payments; done
    [ -z "$index" ] || role watcher $(cat "$WORK/pids")
    # A machine that has no role in this run must not go on to the next.
    if ((${#roles[@]})); then wait "${roles[@]}"; else until is_on $running; do sleep 0.5; done; fi
    # The pause lets every machine see that the port has closed, before a next run opens it again.
    [ "$NAME" != "$CONDUCTOR" ] || { kill "${beacons[@]}"; sleep 3; }
    while is_on $running; do sleep 0.5; done
    kill "$recorder"
    [ -n "${WARM:-}" ] || stop_servers
}

import() {
    start_servers
    if [ "$NAME" = "$CONDUCTOR" ]; then
        "$SHOAL" import --generate payments $GRAPH ${IMPORT:-} && until_healthy
        "$SHOAL" status --json >"$WORK/status.json"
    fi
}

upgrade() {
    start_servers
    [ "$NAME" != "$CONDUCTOR" ] || { until_healthy && "$SHOAL" upgrade && until_healthy; }
}

tcp() {
    local sources seconds=${TCP_SECONDS:-15}
    sources=$(printf "%s:$((port + 91))\n" "${hosts[@]}" | grep -v "^$NAME:" | paste -sd,)
    [ -z "$index" ] || timeout $((seconds + 25)) "$SHOAL" bench tcp-source --listen "0.0.0.0:$((port + 91))" &
    sleep 3
    for ((n = 0; n < trainers_here; n++)); do
        timeout $((seconds + 22)) "$SHOAL" bench tcp-pull --from "$sources" --duration "${seconds}s" "${@:2}" >>"$logs/$1.$NAME.tcp" &
    done
    wait
}

case $1 in
import | upgrade | keep | run | tcp) "$@" ;;
serve) start_servers ;;
resume) [ -z "$index" ] || xargs kill -CONT <"$WORK/pids" ;;
stop) stop_servers ;;
esac
