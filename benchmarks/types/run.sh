#!/bin/bash
# M with types and without, on cores 0 to 15: run.sh plain|typed|add
#
# Run `make build .venv/.test .venv/.torch` first. It imports the graph, runs the main job with the write load, and then one
# Python trainer. `plain` also measures groups of features. `add` only adds types under load. Each result is a line of JSON. SIZE=S is a rehearsal.
set -euo pipefail
variant=$1 here=$(dirname "$0") size=${SIZE:-M} seed=${SEED:-48} port=${PORT:-7400}
bin=${BIN:-$here/../../.venv/bin} python=$here/../../.venv/bin/python cluster=127.0.0.1:$port
case $variant in
plain) import=() bench=() ;;
typed | add) import=(--with-types) bench=(--typed) ;;
*) echo "usage: run.sh plain|typed|add" >&2 && exit 2 ;;
esac
if [ "$size" = M ]; then nodes=${NODES:-5000000} servers=8; else nodes=200000 servers=5; fi
pinned() { taskset -c "${CORES:-0-15}" "$@"; }

folder=$(mktemp -d)
trap '"$bin/shoal" down --dir "$folder/cluster" >&2; rm -r "$folder"' EXIT
pinned "$bin/shoal" up --dir "$folder/cluster" --servers $servers --port "$port" >&2
"$bin/shoal" import --cluster "$cluster" --generate payments --nodes $nodes --edges $((20 * nodes)) --dim 64 \
    --seed "$seed" "${import[@]}" >&2
if [ "$variant" = add ]; then
    pinned "$python" "$here/add.py" "$cluster"
    exit
fi
pinned "$bin/shoal" bench --cluster "$cluster" --logs "$folder/logs" --check-later --size "$size" --seed "$seed" \
    --phases throughput --warm-up 8s --duration "${DURATION:-20s}" --label "$variant" "${bench[@]}" >&2
pinned "$python" "$here/trainer.py" "$cluster"
[ "$variant" = typed ] || pinned "$python" "$here/groups.py" "$cluster"
"$bin/shoal" bench report --logs "$folder/logs" --out "$folder" >&2
"$python" - "$folder/$variant.json" <<'END'
import json, sys
report = json.load(open(sys.argv[1]), parse_float=lambda it: round(float(it), 1))
names = ["label", "seed", "batches_per_s", "nodes_per_s", "batches_checked", "batches_wrong", "read_errors"]
(phase,) = report["phases"]
each = {name: phase["per_batch"][name] for name in ("nodes", "edges", "calls")}
print(json.dumps({name: report[name] for name in names} | each | {"p99_ms": phase["wait_ms"]["p99"]}))
END
