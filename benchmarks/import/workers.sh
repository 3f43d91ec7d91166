#!/bin/bash
# Eight workers against one, and a worker's memory at two sizes: workers.sh SHOAL
#
# It needs 32 cores, and a Python with numpy and pyarrow. The inputs are made in the working folder, once.
set -eu
here=$(dirname "$0") python=${PYTHON:-python3}
for edges in 4000000 40000000; do
    [ -e "strings-$edges" ] || "$python" "$here/strings.py" "strings-$edges" "$edges"
    "$python" "$here/workers.py" "$1" 3 4 "--schema strings-$edges/graph.toml --memory 500MiB --partitions 12"
done
for workers in 1 8; do
    "$python" "$here/workers.py" "$1" "$workers" 3 \
        "--generate payments --nodes 7500000 --edges 100000000 --dim 32 --seed 21 --partitions 8"
done
