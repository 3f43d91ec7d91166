# One wheel, with a real binary in it

**The problem.** `pip install` must give both the Python package and the `shoal` command, but Maturin packs only one of the two.

**The decision.** Build the binary first, and have Maturin pack it as a script.

**The result.** There is one wheel, which depends on the ABI of neither NumPy nor PyTorch.

## Background

`pip install` must give both the package and the `shoal` command, and `shoal up` must start servers whose
pids are the servers themselves. Maturin packs a library or a program, not both.

| option | for | against |
| --- | --- | --- |
| a Python entry point that calls the command inside the extension (only reasoned about) | no build code of ours | every server is a Python process, with its signal handlers and start-up; `current_exe()` is the interpreter; every trainer maps the server, Raft and Parquet |
| two wheels (only reasoned about) | both are plain maturin | two things to install, whose versions must match |
| build the binary first, and have maturin pack it as a script (chosen) | the same binary as `cargo build --release`; the extension holds only the client | a build backend of 40 lines; the client's dependencies compile twice |

`make build` does not go through the wheel. It runs one `cargo build` for the workspace, and copies the
binary and the library into place, so nothing is compiled twice.

## No ABI but Python's stable one

The extension links neither NumPy nor PyTorch. A result leaves as an object with `__array_interface__`,
over which NumPy lays an array, over which PyTorch lays a tensor; the last of them to go returns the
memory to the client's pool. Input crosses as `bytes`. That is one more copy of the seeds or of a write,
and in return the bindings have no `unsafe`, and no thread can change a request while it is being retried.
The buffer protocol would have done as well, but joined the stable ABI only in Python 3.11.

NumPy has no bfloat16. Returning `ml_dtypes.bfloat16` when that package happens to be installed would make
a program's types depend on its environment, so NumPy always gets uint16, and PyTorch the real type.

## A wrong guess: that the newest of each would work together

PyTorch 2.16 removed `torch.jit.script`, and PyTorch Geometric 2.8.1 calls it when imported. So the newest
of both gave an environment in which `import torch_geometric` failed. The `torch` extra asks for less than
2.16 until that is mended; the wheel itself asks for no PyTorch at all.
