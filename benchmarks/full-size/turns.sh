#!/bin/bash
# Two builds take turns at U8 on one import. Run each command on all machines at once, and wait for all before the next:
#
#   turns.sh import        the older build imports the graph
#   turns.sh copy          stop its servers, and copy their data for the newer build
#   turns.sh upgrade       start the newer build on that copy, and raise it to its own level
#   turns.sh stop          stop the servers, as is needed before the first turn
#   turns.sh before-1      a turn of the older build, and likewise after-1, before-2 and so on
#   turns.sh pack FILE     gather this machine's logs in a compressed archive
#
# The environment is that of u8.sh, with the binaries BEFORE and AFTER in place of SHOAL, and their commits in
# BEFORE_COMMIT and AFTER_COMMIT. A turn starts its build's servers, and runs CASES, which are `shuffled balanced` by default.
#
# The older build cannot open data that has been upgraded. So each build keeps a graph of its own, in WORK/before or
# WORK/after, and both get as many writes. Check each folder's logs together, and apart from the other's.
set -u
here=$(dirname "$0") root=$WORK

as() { # BUILD COMMAND...
    local binary=${1^^} commit=${1^^}_COMMIT
    SHOAL=${!binary} COMMIT=${!commit:-} WORK=$root/$1 "${@:2}"
}

stop() {
    for build in before after; do as $build "$here/machine.sh" stop; done
    return 0
}

case $1 in
import)
    mkdir -p "$root"
    python3 "$here/usage.py" record >"$root/$(hostname).usage" 2>&1 &
    echo $! >"$root/recorder"
    as before "$here/u8.sh" import 2>"$root/import.log" || { tail "$root/import.log" && exit 1; }
    ;;
copy)
    stop
    [ ! -d "$root/before/data-0" ] || { cp -a "$root"/before/data-* "$root/after" && sync && du -sh "$root"; }
    ;;
upgrade) as after "$here/machine.sh" upgrade ;;
stop) stop ;;
before-* | after-*)
    as "${1%%-*}" "$here/machine.sh" serve
    SUFFIX=-$1 as "${1%%-*}" "$here/u8.sh" ${CASES:-shuffled balanced}
    stop
    ;;
pack) tar -czf "$2" -C "$root" --exclude 'data-*' --exclude '*.cpu' --warning no-file-changed . ;;
*) echo "there is no command $1" >&2 && exit 2 ;;
esac
