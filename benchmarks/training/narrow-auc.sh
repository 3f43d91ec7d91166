#!/bin/bash
# The examples' test AUC with 8-bit rows and with 32, for three seeds: narrow-auc.sh TOLOKERS_NPZ AMLSIM_FOLDER
#
# Run it from the repository's root. The fraud example has one rank and no stream of writes, so that only the type differs.
set -euo pipefail
PATH=$PWD/.venv/bin:$PATH npz=$1 amlsim=$2 dir=$(mktemp -d) address=127.0.0.1:12100
export OMP_NUM_THREADS=1
trap 'shoal down --dir "$dir/cluster" >&2; rm -r "$dir"' EXIT
shoal up --dir "$dir/cluster" --servers 3 --port 12100 >&2

tolokers() { python examples/tolokers/train.py "$npz" --cluster $address --seeds 3 --dtype "$1"; }
amlsim() { python benchmarks/training/amlsim_auc.py "$amlsim" "$1"; }
fraud() {
    for seed in 0 1 2; do
        python -m torch.distributed.run --standalone examples/fraud/train.py --cluster $address --data "$dir/fraud" --seed $seed --dtype "$1" |
            tail -1 | sed "s/^/seed $seed /"
    done
}
with_both_types() {
    for dtype in float32 float8_e4m3fn; do "$1" $dtype | sed "s/^/$1 $dtype /" & done
    wait
}

python examples/tolokers/prepare.py "$npz" --out "$dir/tolokers" >&2
python examples/fraud/generate.py --out "$dir/fraud" >&2
for example in tolokers fraud; do
    shoal import --cluster $address --nodes "$dir/$example/nodes.parquet" --edges "$dir/$example/edges.parquet" >&2
    with_both_types $example
    shoal drop --cluster $address default >&2
done
with_both_types amlsim
