#!/bin/bash
# One turn of one build in a comparison, on cores 0 to 15: compare.sh SHOAL SEED [arguments for `shoal bench`]
#
# It runs M three times, each on a new cluster: with same-host reads, with sockets only, and with sockets and TLS.
# Then it checks every batch on all cores, and prints a line for each run, as in compare.csv.
set -u
shoal=$1 seed=$2 more=("${@:3}")
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT
run() {
    timeout -k 5 90 taskset -c 0-15 "$shoal" bench --size M --seed "$seed" --phases throughput --warm-up 4s --duration 10s \
        --dir "$dir" --logs "$dir/logs" --check-later --label "$@" "${more[@]}" >"$dir/$1.log" 2>&1 ||
        { echo "$1 failed:"; tail -n 3 "$dir/$1.log"; }
}

"$shoal" keys --out "$dir/keys" >/dev/null
run same-host
run sockets --sockets-only
SHOAL_KEYS=$dir/keys/server SHOAL_TLS_CA=$dir/keys/ca.pem SHOAL_TOKEN=$(cat "$dir/keys/admin.token") run tls --sockets-only
timeout -k 5 120 "$shoal" bench report --logs "$dir/logs" --out "$dir/reports" 2>&1 | grep -iE 'cores busy|a batch|sent again|error'
python3 "$(dirname "$0")/lines.py" "$dir"/reports/*.json
