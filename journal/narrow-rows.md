# Rows in 16 and 8 bits

**The problem.** On separate machines, 32-bit rows fill the network. On one machine, converting them to 16 bits cost more than the smaller copy saved.

**The decision.** A reader may ask for `float8_e4m3fn` too. The owner converts each row as it gathers it, with AVX2, into a slice that the caller gives.

**The result.** The bytes are PyTorch's, and [the examples' scores](../benchmarks/training) move by less than 0.001.

## The kernel

The 16-bit conversion was portable code that the compiler vectorized, and that appended to a vector. A row whose width was not a multiple of 32 was padded.
Now the last block overlaps the one before it, and the vector instructions are written out.

Rounding to 8 bits is awkward because subnormal results round at another bit. Only the last of these was built.

- *A table of 65,536 bytes,* indexed by a float's upper half. It is larger than the first cache, and AVX2 gathers are slow.
- *Through float16,* with F16C. That rounds twice, and preventing it takes as many instructions as it saves.
- *Add a power of two,* so that the processor's own addition rounds at the right bit, for subnormal results too. It takes about 43 instructions for 32 values, and no branch.

Four things are held to the same answers. The vector kernel equals the portable one on all 2^32 floats, in a test that needs a release build. The oracle
divides and rounds, where the service works on bits. And `test_dtype.py` compares a real server with PyTorch, on every 16-bit value and on the ties of 32-bit ones.
A NaN keeps its sign here. PyTorch's `clamp` of a bfloat16 NaN does so only sometimes, so that one bit is not compared.

## Older servers

A server of format version 8 cannot decode the request, and would close the connection without a reason. A client does not know the cluster's version, and
asking the catalog would make a batch wait for it. So a connection that carries 8-bit reads greets with version 9 as its oldest. An old server refuses that greeting in the words
that it already has for it. The read then goes to other replicas, or fails with those words.

## The warning

A value beyond 448 is clamped, which could spoil a model silently. Looking for the limit in NumPy would take longer than fetching the batch, and a flag from the
server would not cover cached rows. So the loader's threads look through each batch until one has such a value. That is one more pass over the matrix.
The benchmark's rows are random bits, and reach the limit in the first batch, so its Python trainers do not pay for that pass.

## Rows stored in 8 bits

A graph or a group can be stored as `float8_e4m3fn` from format 12 on. That takes a quarter of the memory, and a server's part in a batch of 256 features [falls from 36 to 13 ms](row-path.md).

A read clamps to ±448, but an import refuses such a value, since the original would be gone. Parquet has no such type. A list of `uint8` could have held the bits, as `uint16` does for bfloat16,
but such lists already mean small integers. So an export writes float16, which holds each value exactly, and which any tool can read.
