#!/usr/bin/env bash
# One server on one core, with all the memory that it needs and then with less. It needs root on the server's machine.
#   half.sh serve SHOAL DIR ADDRESS [BYTES]    (re)starts the server, leaving the machine BYTES of available memory
#   half.sh import SHOAL ADDRESS DIM           on another machine
#   half.sh read SHOAL ADDRESS DIM LABEL       on that machine: prints one line of JSON
set -euo pipefail
export SHOAL_INSECURE=true
graph=(--nodes 5000000 --edges 100000000 --seed 7)
case $1 in
serve)
    if [ -f "$3.pid" ]; then kill -KILL "$(cat "$3.pid")" || true; sleep 2; fi
    rm -f /dev/shm/balloon
    sync
    echo 3 >/proc/sys/vm/drop_caches
    if [ -n "${5:-}" ]; then
        mount -o remount,size=100% /dev/shm
        fallocate --length $(($(awk '/MemAvailable/ {print $2}' /proc/meminfo) * 1024 - $5)) /dev/shm/balloon
    fi
    taskset --cpu-list 0 "$2" serve --listen "0.0.0.0:${4#*:}" --advertise "$4" --cluster "$4" --data "$3" >>"$3.log" 2>&1 &
    echo $! >"$3.pid"
    echo 1000 >/proc/$!/oom_score_adj
    ;;
import)
    "$2" import --cluster "$3" --generate payments "${graph[@]}" --dim "$4" --partitions 8 --json
    ;;
read)
    "$2" bench --size M "${graph[@]}" --dim "$4" --cluster "$3" --logs "$(mktemp -d)" --trainers 1 --sockets-only \
        --cache-percent 0 --edges-per-second 0 --timeout 300s --phases throughput --warm-up 30s --duration 40s --label "$5" --json
    ;;
esac
