#!/bin/sh
# How long writes take while reads fill the network: full-link.sh SHOAL RATE
#
# Everything runs in a network namespace of its own, whose one link carries RATE, such as 6gbit, and has a long queue.
exec unshare --user --map-root-user --net sh -c '
    ip link set lo up
    tc qdisc add dev lo root tbf rate "$1" burst 256kb limit 200mb
    "$0" bench --size S --servers 3 --trainers 24 --sockets-only --phases throughput --warm-up 5s --duration 8s
' "$1" "$2"
