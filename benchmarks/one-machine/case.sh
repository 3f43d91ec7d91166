#!/bin/bash
# One turn of one build at one case, for alternating runs: case.sh CASE SEED [arguments for `shoal bench`]
#
# Run it in the checkout to be measured, after `cargo build --release --bins` there. SHOAL names another program.
# The servers, the writer and the trainers share cores 0 to 15, or CORES, for 10 s of warm-up and 30 s of measuring.
# Then every batch is checked on all cores, or a random SAMPLE of them. The last line has the figures. The exit status
# is 1 if a batch was wrong, or if the writes fell behind.
set -euo pipefail
usage() {
    echo "usage: case.sh M|M-sockets|M-tls|timed|timed-tls|U8|U32|U8-feeds|U8-home SEED [OPTION...]" >&2
    exit 2
}
[ $# -ge 2 ] || usage
case $1 in
M) options=(--size M) ;;
M-sockets) options=(--size M --sockets-only) ;;
M-tls) options=(--size M --tls) ;;
timed) options=(--size M --timed) ;;
timed-tls) options=(--size M --timed --tls) ;;
U8 | U32) options=(--size "$1") ;;
U8-feeds) options=(--size U8 --feeds) ;;
U8-home) options=(--size U8 --seeds home --day-batches 100 --cache-percent 12.5) ;;
*) usage ;;
esac

shoal=${SHOAL:-target/release/shoal} dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
taskset -c "${CORES:-0-15}" "$shoal" bench "${options[@]}" --label "$1" --seed "$2" --phases throughput \
    --warm-up 10s --duration 30s --dir "$dir" --logs "$dir/logs" --check-later "${@:3}" 2>&1
"$shoal" bench report --logs "$dir/logs" ${SAMPLE:+--check-sample "$SAMPLE"} 2>&1
