#!/bin/bash
# Other systems on M, on cores 0 to 15: run.sh FOLDER STEP...
#
# `prepare` makes the graph in FOLDER, and `partition` then makes DistDGL's parts. The steps pyg, pyg-timed, graphbolt, distdgl
# and distdgl-home each print a line as in runs.csv, with ROUND as its round. Run `make build .venv/.test .venv/.torch` first.
# `prepare-typed` and pyg-typed do the same for the typed variant, and `prepare-U32` and pyg-U32 for U32.
# PyG needs pyg-lib, in .venv or in PYG_PYTHON, and DGL_PYTHON must have requirements-dgl.txt.
# `prepare-pyg` leaves out what only DistDGL needs. PyG's steps need no .venv, given PYG_PYTHON with pyarrow, and SHOAL.
set -eu
folder=$1 here=$(dirname "$0") nodes=${NODES:-5000000}
python=$here/../../.venv/bin/python
pyg_python=${PYG_PYTHON:-$python}
export SHOAL=${SHOAL:-${python%/*}/shoal}
# The peers are faster if glibc uses huge pages and keeps the memory that they free.
tuned() {
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold=4000000000:glibc.malloc.arena_max=1 \
        OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 taskset -c "${CORES:-0-15}" "$@" | grep '^"'
}
export DGLBACKEND=pytorch
for step in "${@:2}"; do
    case $step in
    prepare | prepare-pyg)
        "$SHOAL" generate payments --nodes "$nodes" --edges $((20 * nodes)) --seed "${SEED:-71}" --with-times all --out "$folder" >&2
        if [ "$step" = prepare ]; then "$python" "$here/arrays.py" "$folder" owners; else "$pyg_python" "$here/arrays.py" "$folder"; fi
        rm -r "$folder/nodes" "$folder/edges"
        ;;
    prepare-typed) mkdir -p "$folder" && "$pyg_python" "$here/typed_arrays.py" "$folder" "$nodes" "${SEED:-48}" >&2 ;;
    prepare-U32) mkdir -p "$folder/U32" && "$pyg_python" "$here/typed_arrays.py" "$folder/U32" "${NODES:-1000000}" "${SEED:-48}" timed >&2 ;;
    partition) "$DGL_PYTHON" "$here/distdgl.py" "$folder" partition >&2 ;;
    pyg) tuned "$pyg_python" "$here/pyg.py" "$folder" plain ;;
    pyg-timed) tuned "$pyg_python" "$here/pyg.py" "$folder" timed ;;
    pyg-typed) tuned "$pyg_python" "$here/pyg_typed.py" "$folder" ;;
    pyg-U32) tuned "$pyg_python" "$here/pyg_typed.py" "$folder/U32" ;;
    graphbolt) tuned "$DGL_PYTHON" "$here/graphbolt.py" "$folder" ;;
    distdgl) tuned "$DGL_PYTHON" "$here/distdgl.py" "$folder" shuffled ;;
    distdgl-home) tuned "$DGL_PYTHON" "$here/distdgl.py" "$folder" home ;;
    *) echo "there is no step $step" >&2 && exit 2 ;;
    esac
done
