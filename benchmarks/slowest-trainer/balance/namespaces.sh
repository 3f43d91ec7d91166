#!/bin/bash
# Compares equal and balanced batches on one machine, with hosts whose links differ. It needs root.
#
#   namespaces.sh SHOAL WORK OUT [CASE ...]
#
# Nine network namespaces in three zones each have a server and three trainers, and tc caps their
# links in both directions. A tenth conducts and writes. Each CASE is one run:
#
#   equal       all hosts have the same bandwidth
#   inbound     two hosts receive at 45% and 60% of it
#   both-ways   those two also send that slowly, so their servers hold up every trainer
#   zone-dead   as inbound, but one zone's servers are killed in the warm-up
#   sudden      as equal, until one host's inbound link drops to 40% in the balanced phase
set -u
[ $$ = 1 ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"
machine=$(dirname "$0")/../../full-size/machine.sh root=$2 out=$3 mbit=${MBIT:-600}
export SHOAL=$1 KEYS=$root/keys ZONES=3 TRAINERS=27 CONDUCTOR=10.0.0.10 HOSTS=$(echo 10.0.0.{1..9})
export GRAPH="--nodes 2000000 --edges 40000000 --dim 32 --seed ${SEED:-1}"
shift 3

mount -t tmpfs tmpfs /run
ip link add switch up type bridge
for n in {1..10}; do
    ip netns add "host$n"
    ip link add "host$n" mtu 9000 master switch up type veth peer name eth0 mtu 9000 netns "host$n"
    ip -n "host$n" address add "10.0.0.$n/24" dev eth0
    ip -n "host$n" link set eth0 up
    ip -n "host$n" link set lo up
done

cap() { # HOST PERCENT-IN PERCENT-OUT
    local limit="root tbf burst 256k latency 50ms rate"
    tc qdisc replace dev "host$1" $limit $((mbit * $2 / 100))mbit
    tc -n "host$1" qdisc replace dev eth0 $limit $((mbit * $3 / 100))mbit
}

everywhere() {
    local hosts=()
    for n in {1..10}; do
        NAME=10.0.0.$n WORK=$root/$n TRAINERS_HERE=$((n < 10 ? 3 : 0)) ip netns exec "host$n" \
            unshare --ipc --uts sh -c 'hostname $NAME; exec "$@"' - "$machine" "$@" &
        hosts+=($!)
    done
    wait "${hosts[@]}"
}

after() { # PHASE SECONDS
    until grep -qs "^$1: measured" "$root/output"; do sleep 0.2; done
    sleep "$2"
}

mkdir -p "$root"
"$SHOAL" keys --out "$KEYS" >/dev/null
everywhere import
everywhere stop
number=0
for case in "$@"; do
    rm -f "$root/output"
    for n in {1..9}; do cap "$n" 100 100; done
    case $case in
    inbound | zone-dead) cap 2 45 100 && cap 6 60 100 ;;&
    both-ways) cap 2 45 45 && cap 6 60 60 ;;
    zone-dead) { after throughput 3; cat "$root"/{1,4,7}/pids | xargs kill -KILL; } & ;;
    sudden) { after balanced 20; cap 2 40 100; } & ;;
    esac
    ((++number))
    everywhere run "$case-$number" --seeds home --cache-pool 3 --edges-per-second 20000 \
        --phases throughput,barrier,balanced --warm-up 15s --duration 45s --timeout 20s 2>&1 |
        tee "$root/output"
done
"$SHOAL" bench report --logs "$root" --out "$out"
