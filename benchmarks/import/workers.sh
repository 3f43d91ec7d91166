#!/bin/bash
# A worker's memory at two sizes, eight workers against one, and slow workers: workers.sh SHOAL
#
# It needs 32 cores, the right to make control groups, and a Python with numpy and pyarrow. The inputs are made in the working folder, once.
set -eu
here=$(dirname "$0") python=${PYTHON:-python3}
for edges in 4000000 40000000; do
    [ -e "strings-$edges" ] || "$python" "$here/strings.py" "strings-$edges" "$edges"
    "$python" "$here/workers.py" "$1" 3 4 "--schema strings-$edges/graph.toml --memory 500MiB --partitions 12"
done
[ -e payments ] || "$1" generate payments --nodes 7500000 --edges 100000000 --dim 32 --seed 21 --out payments
for workers in 1 8; do
    "$python" "$here/workers.py" "$1" "$workers" 3 "--nodes payments/nodes --edges payments/edges --partitions 8"
done
for slow in 0 2; do
    "$python" "$here/workers.py" "$1" 16 2 \
        "--generate payments --nodes 11000000 --edges 150000000 --dim 16 --seed 22 --partitions 16" "$slow"
done
