#!/bin/sh
# What `shoal plan` expects of U8 on L, with 200 trainers beside 64 servers: predict-u8.sh GBIT
# GBIT is what bare TCP moves out of each machine. It was 2 in the rehearsal.
for seeds in "" --home-seeds; do
    echo "== U8 at $1 Gbit/s $seeds"
    ${SHOAL:-target/release/shoal} plan --node-type account=49e6:256 --node-type merchant=1e6:128 --node-type device=5e6:32 \
        --edge-type account,pays,merchant=800e6 --edge-type account,sends,account=200e6 --edge-type account,uses,device=100e6 \
        --float8 --edge-attr 2 --row-step 1d --input-time $seeds --trainers 200 --cache 768MB --servers 64 --beside-servers \
        --no-readers --server-cores 4 --server-memory 16GiB --server-gbit "$1" --core-moves 300MB --call-cost 150us |
        grep -E '^(a batch|speed)|calls'
done
