#!/usr/bin/env bash
# The fraud example at its default size: four ranks, five servers, payments streaming in from the
# second pass on, and one server killed after it. Prints the test AUC after each pass.
set -euo pipefail
example=$(dirname "$0")/../../examples/fraud
port=${PORT:-7400}
dir=$(mktemp -d)
trap 'shoal down --dir "$dir/cluster" &>/dev/null || true; rm -rf "$dir"' EXIT
where=(--cluster "127.0.0.1:$port,127.0.0.1:$((port + 1))" --data "$dir")

for seed in 0 1 2; do
  python "$example/generate.py" --out "$dir" --seed $seed >/dev/null
  for way in --no-neighbors "" --locality; do
    shoal up --dir "$dir/cluster" --port "$port" >/dev/null
    shoal import --cluster "127.0.0.1:$port" --nodes "$dir/nodes.parquet" --edges "$dir/edges.parquet" &>/dev/null
    victim=$(python -c "import json; print(json.load(open('$dir/cluster/cluster.json'))['servers'][$seed]['pid'])")
    python -m torch.distributed.run --standalone --nproc-per-node 4 "$example/train.py" "${where[@]}" --seed $seed --retry-for 0 $way |
      while read -r line; do
        if [[ $line == "pass 1:"* ]]; then python "$example/stream.py" "${where[@]}" >&2 & fi
        if [[ $line == "pass 2:"* ]]; then kill -9 "$victim"; fi
        echo "seed $seed ${way:-shuffled}: $line"
        if [[ $line == "pass 8:"* ]]; then wait $!; fi
      done
    shoal down --dir "$dir/cluster" >/dev/null
    rm -rf "$dir/cluster"
  done
done
