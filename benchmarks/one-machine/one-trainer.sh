#!/bin/bash
# One Python trainer with a loader's default settings: one-trainer.sh same-host|sockets [OPTION...]
#
# Run it in the checkout to be measured, after `make build` there. It can measure an older checkout too.
# It runs M with the write load on cores 0 to 15, checks every batch, and prints the rate last. `same-host` has
# 64 floats, and `sockets` 256. The options go to `shoal bench`.
#
# `shoal bench` always asks its Python trainers for two batches in flight. So it is given a Python that
# leaves that argument out, or sets it to PREFETCH if that variable is set.
set -euo pipefail
case ${1:-} in
same-host) options=(--dim 64) ;;
sockets) options=(--dim 256 --sockets-only) ;;
*) echo "usage: one-trainer.sh same-host|sockets [OPTION...]" >&2 && exit 2 ;;
esac

python=$(mktemp)
trap 'rm "$python"' EXIT
cat >"$python" <<END
#!$PWD/.venv/bin/python
from shoal import Loader, _bench
_bench.Loader = lambda *arguments, prefetch, **options: Loader(*arguments, **options, ${PREFETCH:+prefetch=$PREFETCH})
_bench.main()
END
chmod +x "$python"

taskset -c "${CORES:-0-15}" .venv/bin/shoal bench --size "${SIZE:-M}" --seed "${SEED:-71}" --trainers 1 --python "$python" \
    --phases throughput --warm-up 4s --duration 8s --label "one-trainer-$1" "${options[@]}" "${@:2}"
