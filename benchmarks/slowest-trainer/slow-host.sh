#!/bin/bash
# Runs builds in turns on one machine, with hosts whose cores are few and unequal. It needs root, and version 1 of the cpu controller.
#
#   slow-host.sh WORK OUT NAME=SHOAL...
#
# Each of HOST_COUNT network namespaces has a server and two trainers. Those share a control group, which gets PERCENT of
# a core. The second host gets only SLOW_PERCENT. One more namespace conducts and writes.
# Each NAME is a run with that binary, on an import of its own, and its phases are PHASES.
set -u
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
machine=$(dirname "$0")/../full-size/machine.sh root=$1 out=$2 count=${HOST_COUNT:-16}
groups=$(mktemp -d /sys/fs/cgroup/cpu/shoal-slow-host-XXXX)
trap 'rmdir "$groups"/*/ "$groups"' EXIT
export KEYS=$root/keys ZONES=4 TRAINERS=$((2 * count)) CONDUCTOR=10.0.0.$((count + 1)) HOSTS=$(seq -f 10.0.0.%g -s ' ' "$count")
export GRAPH="--nodes 400000 --edges 8000000 --dim 128 --seed ${SEED:-1}" IMPORT="--partitions $count" SERVE=--no-readers WARM=1
export WORKLOAD=S
shift 2

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for n in $(seq $((count + 1))); do
    ip netns add "host$n"
    ip link add "host$n" mtu 9000 master switch up type veth peer name eth0 mtu 9000 netns "host$n"
    ip -n "host$n" address add "10.0.0.$n/24" dev eth0
    ip -n "host$n" link set eth0 up
    ip -n "host$n" link set lo up
    mkdir "$groups/$n" && echo 20000 >"$groups/$n/cpu.cfs_period_us"
done

limit() { # PERCENT SLOW-PERCENT
    for n in $(seq "$count"); do echo $((200 * (n == 2 ? $2 : $1))) >"$groups/$n/cpu.cfs_quota_us"; done
}

everywhere() {
    local hosts=()
    for n in $(seq $((count + 1))); do
        NAME=10.0.0.$n WORK=$root/$run/$n TRAINERS_HERE=$((n <= count ? 2 : 0)) ip netns exec "host$n" \
            unshare --ipc --uts sh -c 'hostname $NAME; echo $$ >&3; exec "$@" 3>&-' - "$machine" "$@" 3>"$groups/$n/cgroup.procs" &
        hosts+=($!)
    done
    wait "${hosts[@]}"
}

for pair in "$@"; do
    export SHOAL=${pair#*=}
    run=${pair%%=*}
    mkdir -p "$root" && { [ -d "$KEYS" ] || "$SHOAL" keys --out "$KEYS" >/dev/null; }
    limit 400 400
    everywhere import >/dev/null 2>&1
    limit "${PERCENT:-22}" "${SLOW_PERCENT:-6}"
    everywhere run "$run" --cache-pool 2 --edges-per-second 4000 --timeout 20s --phases "${PHASES:-balanced,throughput,barrier}" \
        --warm-up "${WARM_UP:-10s}" --duration "${DURATION:-30s}"
    everywhere stop
    rm -rf "$root/$run"/*/data-*
    "$SHOAL" bench report --logs "$root/$run" --out "$out" ${SAMPLE:+--check-sample "$SAMPLE"} >/dev/null
done
