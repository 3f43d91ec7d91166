#!/usr/bin/env bash
# Pauses three of the catalog's members for five seconds, in a large cluster on eight cores, and says how
# long the cluster then takes to be healthy. Usage: lost-catalog.sh SERVERS
set -euo pipefail
shoal=${BIN:-target/release}/shoal dir=$(mktemp -d)
pids() { python3 -c "import json, sys; print(*(it['pid'] for it in json.load(sys.stdin)['servers'][:$1]))" <"$dir/cluster.json"; }
trap 'kill -KILL $(pids "$1"); sleep 1; rm -rf "$dir"' EXIT

timeout 25 taskset -c 0-7 "$shoal" up --dir "$dir" --servers "$1" >/dev/null 2>&1 || { echo "not ready in 25 s"; exit; }
read -ra members < <(pids 3)
kill -STOP "${members[@]}" && sleep 5 && kill -CONT "${members[@]}"
began=$(date +%s%N)
timeout 20 sh -c "until $shoal status --cluster 127.0.0.1:7400 >/dev/null 2>&1; do sleep 0.2; done" || echo -n "not "
echo "healthy after $((($(date +%s%N) - began) / 1000000)) ms"
