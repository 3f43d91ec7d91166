# A worker could get its server's container killed

**Status:** fixed

**Found by.** An independent review, by reading. It was not seen.

**How it showed.** With version 2 of control groups, Kubernetes kills a whole container when one of its processes runs out of memory. So a worker for an import or a backup could take its server with it.

**Cause.** The server looked at its worker four times a second, and otherwise relied on the kernel's choosing the worker.

**Fix.** A worker's allocator refuses more than twice what it was lent, which is all that was spare, and the worker then ends. The server also looks more often the less is free, up to a hundred times a second.
A limit on the address space was rejected: it counts stacks and memory that has been freed, and `Memory::now` would take it for a limit of a fifth of its size.

**Test.** `crates/server/tests/worker_memory.rs`. It has not been run under Kubernetes.

**Cost.** A worker counts its allocations. Every other process tests one flag for each.
