#!/usr/bin/env bash
# Writers that each send writes of ten edges in order, against an otherwise idle cluster.
# Usage: small.sh SERVERS WRITERS...
# First: cargo build --release --bins --example small_writes
set -euo pipefail
bin=${BIN:-target/release} servers=$1 dir=$(mktemp -d)
shift
trap '$bin/shoal down --dir "$dir" >/dev/null; rm -rf "$dir"' EXIT

address=$("$bin/shoal" up --dir "$dir" --servers "$servers" --port "${PORT:-7400}" | sed -n 's/^Address: //p')
"$bin/shoal" import --cluster "$address" --generate payments --nodes 200000 --edges 4000000 --dim 64 --seed 0 >/dev/null 2>&1
for writers in "$@"; do
    echo "$servers servers: $("$bin/examples/small_writes" "$address" "$writers" 5)"
done
