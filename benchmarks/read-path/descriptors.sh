#!/usr/bin/env bash
# Prints the most file descriptors that one trainer has open with 2 batches in flight, and with 12.
# Usage: descriptors.sh SHOAL [more arguments for `shoal bench`]
set -euo pipefail
shoal=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

"$shoal" bench --size S --servers 16 --trainers 1 --phases throughput,overload --throughput 1000 \
    --dir "$work" "$@" >"$work/log" 2>&1 &
bench=$!
declare -A most=([throughput]=0 [overload]=0)
while kill -0 $bench 2>/dev/null; do
    phase=$(grep -oP '^\w+(?=: measured)' "$work/log" | tail -1) || true
    if [ -n "$phase" ] && trainer=$(pgrep --parent $bench --full 'bench trainer'); then
        open=$(find "/proc/$trainer/fd" -mindepth 1 2>/dev/null | wc -l) || true
        most[$phase]=$((open > most[$phase] ? open : most[$phase]))
    fi
    sleep 0.1
done
echo "2 in flight: ${most[throughput]}; up to 12: ${most[overload]}"
