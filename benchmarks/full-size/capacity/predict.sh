#!/bin/sh
# What `shoal plan` expects of the runs on separate machines. Only the first two were used to fit it.
# The runs of the last section were on machines that bare TCP had by then shown to be faster.
shoal=${SHOAL:-target/release/shoal}
machines="--server-cores 2 --server-memory 8GiB --server-gbit 3 --trainer-cores 1 --trainer-gbit 3
    --core-moves 300MB --call-cost 150us"
plan() {
    echo "== $1"
    shift
    $shoal plan $machines "$@" | grep -E '^(a batch|speed|memory)'
}
L="--nodes 50e6 --edges 1e9 --dim 64 --cache 256MB --servers 64 --trainers 200"
M="--nodes 5e6 --edges 100e6"
plan "L, shuffled" $L
plan "L, home" $L --home-seeds
plan "M, 256 floats, 16 servers" $M --dim 256 --cache 102.4MB --servers 16 --trainers 32
plan "M, 8 servers" $M --dim 64 --cache 25.6MB --servers 8 --trainers 24
plan "M, 16 servers" $M --dim 64 --cache 25.6MB --servers 16 --trainers 48
plan "M, 32 servers" $M --dim 64 --cache 25.6MB --servers 32 --trainers 96
plan "M, 32 servers, 16 trainers" $M --dim 64 --cache 25.6MB --servers 32 --trainers 16

echo "With the machines as bare TCP found them"
machines="--server-cores 2 --server-memory 8GiB --server-gbit 3.7 --trainer-cores 1 --trainer-gbit 3.7
    --core-moves 380MB --call-cost 120us"
plan "M, 256 floats, 16 servers" $M --dim 256 --cache 102.4MB --servers 16 --trainers 32
plan "twice M, home seeds, a 4% cache, 12 servers" --nodes 10e6 --edges 200e6 --dim 64 --cache 102.4MB \
    --home-seeds --servers 12 --trainers 36
