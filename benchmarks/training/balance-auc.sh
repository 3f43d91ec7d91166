#!/bin/bash
# The fraud example's test AUC with equal and with balanced batches, for three seeds. It needs root.
#
# Run it from the repository's root. There are four ranks, and no stream of writes, so that only the deal differs.
# Rank 1 is slow: it alone reads over TCP and without a cache, in a network namespace whose loopback is capped.
set -euo pipefail
[ $$ = 1 ] || exec unshare --net --pid --fork --kill-child --mount-proc "$0"
PATH=$PWD/.venv/bin:$PATH dir=$(mktemp -d) address=127.0.0.1:7400
export OMP_NUM_THREADS=1 GLOO_SOCKET_IFNAME=lo
trap 'shoal down --dir "$dir/cluster" >&2; rm -r "$dir"' EXIT
ip link set lo up mtu 9000
shoal up --dir "$dir/cluster" --servers 3 >&2
python examples/fraud/generate.py --out "$dir" >&2
shoal import --cluster $address --nodes "$dir/nodes.parquet" --edges "$dir/edges.parquet" >&2
tc qdisc add dev lo root tbf rate "${MBIT:-50}mbit" burst 64k latency 5ms

cat >"$dir/rank.py" <<'END'
import functools, os, runpy, shoal, shoal.torch
loaders, real = [], shoal.torch.NeighborLoader
shoal.torch.NeighborLoader = lambda *args, **options: loaders.append(real(*args, **options)) or loaders[-1]
if os.environ["RANK"] == "1":
    shoal.connect = functools.partial(shoal.connect, same_host=False, cache_bytes=0)
try:
    runpy.run_path("examples/fraud/train.py", run_name="__main__")
finally:
    if os.environ["RANK"] == "1":
        print("rank 1 in the last pass:", {name: round(it) for name, it in loaders[0].stats["own"].items()})
END
for seed in 0 1 2; do
    for way in "" --balance; do
        SECONDS=0
        python -m torch.distributed.run --master-addr 127.0.0.1 --nproc-per-node 4 "$dir/rank.py" \
            --cluster $address --data "$dir" --seed $seed $way | sed "s/^/seed $seed ${way:-equal}: /"
        echo "seed $seed ${way:-equal}: $SECONDS s"
    done
done
