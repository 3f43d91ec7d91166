#!/bin/bash
# The runs of this folder. Start it on all machines at once: run.sh ROUND...
#
# The environment is machine.sh's, with BEFORE and AFTER in place of SHOAL. The copies named `before`
# and `after` must exist. A ROUND is home, shuffled, killed or paused, with a number, as in home-1.
# The older code goes first in the odd rounds. Bare TCP is measured before each round.
set -u
machine=$(dirname "$0")/../full-size/machine.sh
common=(--cache-pool 3 --warm-up 15s --duration 30s)

for round in "$@"; do
    SHOAL=$BEFORE TCP_SECONDS=4 "$machine" tcp "$round" --batch-bytes 30000000
    arms="after before"
    ((${round##*-} % 2)) && arms="before after"
    for arm in $arms; do
        shoal=$AFTER balanced=,balanced fault= seeds=home
        [ "$arm" = after ] || shoal=$BEFORE balanced=
        case $round in
        home-*) phases=throughput,barrier$balanced ;;
        shuffled-*) phases=barrier seeds=shuffled ;;
        # These faults come at about the end of the first phase.
        killed-*) phases=throughput,throughput$balanced fault="1 KILL 46" ;;
        paused-*) phases=throughput,throughput fault="2 STOP 46" ;;
        esac
        SHOAL=$shoal FROM=$arm FAULT=$fault "$machine" run "$round-$arm" "${common[@]}" \
            --seeds "$seeds" --phases "$phases"
    done
done
