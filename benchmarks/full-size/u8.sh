#!/bin/bash
# What one machine does in the runs of U8 with feeds. Run it on all at once: u8.sh CASE...
#
# The environment is that of machine.sh, with SIZE (--nodes, --edges and --seed) in place of GRAPH, and with ZONES=4.
# There are SCORERS scorers in all, of which SCORERS_HERE are on this machine. Each server's machine has three trainers
# or more. The cases share one graph, so check all their logs together. A smaller cluster gets 1/SHARE of the writes
# and payments. WARM_UP and DURATION are for a rehearsal. SUFFIX is added to each run's label.
set -u
machine=$(dirname "$0")/machine.sh share=${SHARE:-1} scorers_here=${SCORERS_HERE:-0}
export GRAPH="$SIZE --dim 256 --rows normal --dtype float8_e4m3fn" SCORERS_HERE=0 WARM=1
# A graph of the target's size has a partition for each server, and no room for readers.
export IMPORT="--with-types --with-times all --row-step 86400000 --partitions $(wc -w <<<"$HOSTS")" SERVE=--no-readers

run() {
    "$machine" run "$1${SUFFIX:-}" "${@:2}" --stored --typed --timed --feeds --timeout 20s --cache-pool 3 \
        --edges-per-second $((200000 / share)) --warm-up "${WARM_UP:-30s}" --duration "${DURATION:-45s}" \
        ${COMMIT:+--commit "$COMMIT"}
}

score() {
    SCORERS_HERE=$scorers_here run "${@:2}" --scorers "$SCORERS" --scores-per-second $(($1 / share))
}

for case in "$@"; do
    case $case in
    import) SHOAL_LOG=info,shoal_cli=debug "$machine" import ;;
    tcp) "$machine" tcp bare ;;
    shuffled) run shuffled --phases throughput,barrier ;;
    home) run home --seeds home --day-batches 20 --time-cursors 4 --phases throughput,barrier ;;
    half) run half --phases waits --throughput "$((60 / share))" ;;
    balanced) run balanced --phases balanced ;;
    scoring) score 1000 scoring --phases beside-scoring,scoring ;;
    zone-paused) FAULT="2 STOP zone-1" run zone-paused --phases throughput,throughput && "$machine" resume ;;
    zone-killed) FAULT="2 KILL zone-2" run zone-killed --phases throughput,throughput,throughput ;;
    cold) "$machine" stop && "$machine" serve && run cold --phases throughput ;;
    *) echo "there is no case $case" >&2 && exit 2 ;;
    esac
done
