#!/bin/bash
# The runs of this folder. Start it on all machines at once: run.sh ROUND...
#
# The environment is machine.sh's, with the binaries BEFORE and AFTER in place of SHOAL. The copies
# named `before` and `after` must exist. A ROUND is one of the kinds below and a number, as in home-1.
# Bare TCP is measured first, and then both binaries run. The older one goes first in odd rounds.
set -u
machine=$(dirname "$0")/../full-size/machine.sh
read -r _ _ third_host _ <<<"$HOSTS"

for round in "$@"; do
    SHOAL=$BEFORE TCP_SECONDS=4 "$machine" tcp "$round" --batch-bytes 30000000
    arms="after before"
    ((${round##*-} % 2)) && arms="before after"
    for arm in $arms; do
        shoal=$AFTER fault= rate= seeds=home
        [ "$arm" = after ] || shoal=$BEFORE
        case $round-$arm in
        home-*-before) phases=throughput,barrier,throughput,barrier fault="3 KILL zone-1" ;;
        home-*-after) phases=throughput,barrier,balanced,throughput,balanced fault="4 KILL zone-1" ;;
        shuffled-*) phases=barrier seeds=shuffled ;;
        paused-*) phases=throughput,throughput fault="2 STOP zone-2" ;;
        one-killed-*) phases=throughput,throughput fault="2 KILL $third_host" ;;
        stutter-*) phases=waits,waits fault="2 STUTTER $third_host" rate=200 ;;
        crawl-*) phases=waits,waits fault="2 CRAWL $third_host" rate=200 ;;
        esac
        SHOAL=$shoal FROM=$arm FAULT=$fault "$machine" run "$round-$arm" --seeds "$seeds" \
            --phases "$phases" --cache-pool 3 --warm-up 15s --duration 30s ${rate:+--throughput $rate}
    done
done
