#!/usr/bin/env bash
# How long a server of an idle cluster takes to come back from an empty disk.
# Usage: refill.sh NODES
set -euo pipefail
shoal=${BIN:-target/release}/shoal dir=$(mktemp -d)
trap '$shoal down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

address=$("$shoal" up --dir "$dir" --servers 8 --port "${PORT:-7400}" | sed -n 's/^Address: //p')
"$shoal" import --cluster "$address" --generate payments --nodes "$1" --edges "$1" --dim 256 --seed 0 >/dev/null 2>&1
pid=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["servers"][7]["pid"])' <"$dir/cluster.json")
kill -KILL "$pid"
while [ -e "/proc/$pid/fd/0" ]; do sleep 0.05; done
rm -r "$dir/server-7"
began=$(date +%s%N)
"$shoal" up --dir "$dir" >/dev/null
echo "refilled $(du -sm "$dir/server-7" | cut -f1) MiB in $((($(date +%s%N) - began) / 1000000)) ms"
