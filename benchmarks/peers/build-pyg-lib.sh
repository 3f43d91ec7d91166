#!/bin/bash
# Builds pyg-lib's CPU sampler from its source: build-pyg-lib.sh PYTHON PYG_LIB PARALLEL_HASHMAP
#
# pyg-lib is not on PyPI. Where its own wheels can be had, install one of those instead. The arguments are a Python with
# PyTorch, and checkouts of pyg-team/pyg-lib and greg7mdp/parallel-hashmap. Afterwards, put PYG_LIB on PYTHONPATH.
set -eu
torch=$("$1" -c 'import torch; print(torch.__path__[0])') hashmap=$(realpath "$3")
cd "$2"
csrc=pyg_lib/csrc
sed 's/#cmakedefine01 \(.*\)/#define \1 0/; s/@[A-Z_]*@/0/' $csrc/config.h.in >$csrc/config.h
# The flags are those of pyg-lib's own release build. PyG sorts a graph's edges with index_sort.
g++ -std=c++20 -O3 -DNDEBUG -fopenmp -fPIC -shared -w -I. -I"$hashmap" -I"$torch/include" -I"$torch/include/torch/csrc/api/include" \
    $csrc/utils/check.cpp $csrc/sampler/neighbor.cpp $csrc/sampler/cpu/neighbor_kernel.cpp $csrc/ops/index_sort.cpp $csrc/ops/cpu/index_sort_kernel.cpp \
    -L"$torch/lib" -Wl,-rpath,"$torch/lib" -lc10 -ltorch_cpu -o pyg_lib/libpyg.so
