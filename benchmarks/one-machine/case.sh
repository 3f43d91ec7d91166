#!/bin/bash
# One turn of one build at one case, for alternating runs: case.sh CASE SEED [arguments for `shoal bench`]
#
# Run it in the checkout to be measured, after `cargo build --release --bins` there. SHOAL names another program.
# The servers, the writer and the trainers share cores 0 to 15, or CORES, for 10 s of warm-up and 30 s of measuring.
# WARM_UP and DURATION are other numbers of seconds. Then every batch is checked on all cores, or a random SAMPLE of them.
# The last line has the figures. The exit status is 1 if a batch was wrong, or if the writes fell behind.
# If LOGS names a folder, the logs go there, and the check is left to `shoal bench report`.
set -euo pipefail
usage() {
    echo "usage: case.sh M[-sockets|-tls|-no-writes]|timed[-tls]|U8[-feeds|-home|-paused]|U32[-host] SEED [OPTION...]" >&2
    exit 2
}
[ $# -ge 2 ] || usage
case $1 in
M) options=(--size M) ;;
M-sockets) options=(--size M --sockets-only) ;;
M-tls) options=(--size M --tls) ;;
M-no-writes) options=(--size M --edges-per-second 0) ;;
timed) options=(--size M --timed) ;;
timed-tls) options=(--size M --timed --tls) ;;
U8 | U32) options=(--size "$1") ;;
U8-paused) options=(--size U8) ;;
U8-feeds) options=(--size U8 --feeds) ;;
U8-home) options=(--size U8 --seeds home --day-batches 100 --cache-percent 12.5) ;;
U32-host)
    options=(--size M --typed --timed --dim 256 --rows normal --trainers 8 --edges-per-second 25000 --timeout 20s)
    [[ $* == *--nodes* ]] || options+=(--nodes 1000000 --edges 20000000)
    ;;
*) usage ;;
esac

shoal=${SHOAL:-target/release/shoal} dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
# The first version takes its keys only from the environment.
if [[ $1 == M-tls && $("$shoal" bench --help) != *" --tls"$'\n'* ]]; then
    "$shoal" keys --out "$dir/keys" >/dev/null
    SHOAL_TOKEN=$(cat "$dir/keys/admin.token") options=(--size M --sockets-only)
    export SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN
fi

# Once the run with this process id has begun, pauses one of its servers for 200 ms each second.
pause_a_server() {
    until grep -qs "measured for" "$dir/output"; do kill -0 "$1" && sleep 0.1 || return 0; done
    server=$(pgrep --newest --parent "$1" --full " serve ")
    while sleep 0.8 && kill -STOP "$server"; do
        sleep 0.2
        kill -CONT "$server" || break
    done
}

taskset -c "${CORES:-0-15}" "$shoal" bench "${options[@]}" --label "$1" --seed "$2" --phases throughput \
    --warm-up "${WARM_UP:-10}s" --duration "${DURATION:-30}s" --dir "$dir" --logs "${LOGS:-$dir/logs}" --check-later \
    "${@:3}" > >(tee "$dir/output") 2>&1 &
run=$!
trap 'kill -INT $run; wait $run' INT TERM
[ "$1" != U8-paused ] || pause_a_server $run 2>/dev/null
wait $run
[ -n "${LOGS:-}" ] || "$shoal" bench report --logs "$dir/logs" ${SAMPLE:+--check-sample "$SAMPLE"} 2>&1
