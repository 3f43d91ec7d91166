#!/usr/bin/env bash
# One run of the main job, on a graph that is plain and young, has a window, or has had twice its edges written.
# Usage: compare.sh SHOAL young|window|aged SEED [NODES EDGES]
# If REPORTS names a folder, the run's report is left there. COMMIT is for the report.
set -euo pipefail
shoal=$1 case=$2 edges=${5:-20000000}
graph=(--nodes "${4:-1000000}" --edges "$edges" --seed "$3")
dir=$(mktemp -d)
# Only the aged case has a cluster to stop.
trap '"$shoal" down --dir "$dir/cluster" >/dev/null 2>&1 || true; rm -rf "$dir"' EXIT
job=(bench --size M "${graph[@]}" --label "$case" ${COMMIT:+--commit "$COMMIT"} --phases throughput --warm-up 5s --duration 15s --dir "$dir" --out "$dir/report.json")
case $case in
  young) "$shoal" "${job[@]}" ;;
  window) "$shoal" "${job[@]}" --window "$edges" ;;
  aged)
    "$shoal" up --dir "$dir/cluster" --servers 8
    cluster=(--cluster "$(python3 -c 'import json, sys; print(json.load(sys.stdin)["address"])' <"$dir/cluster/cluster.json")")
    "$shoal" import "${cluster[@]}" --generate payments "${graph[@]}"
    # A writer that falls behind stops when its time is up, so the edges are counted and not assumed.
    rate=$((edges / 20 < 2000000 ? edges / 20 : 2000000))
    while held=$("$shoal" status "${cluster[@]}" | grep -oP '[0-9,]+(?= edges)' | head -1 | tr -d ,) && ((held < 3 * edges)); do
      "$shoal" bench --size M "${graph[@]}" "${cluster[@]}" --logs "$dir/logs" --check-later --trainers 1 --phases waits \
        --throughput 2 --warm-up 1s --duration $(((3 * edges - held) / rate + 1))s --edges-per-second $rate || break
    done
    ((held >= 3 * edges)) && "$shoal" "${job[@]}" "${cluster[@]}" --logs "$dir/logs"
    ;;
esac >"$dir/log" 2>&1 || { tail -5 "$dir/log"; exit 1; }
[ -z "${REPORTS:-}" ] || cp "$dir/report.json" "$REPORTS/$case-$3.json"
echo "$case:" "$(grep -E 'wait  |a batch|writes  |checked' "$dir/log" | tail -5 | tr -s ' \n' ' ')"
