# Some work takes more memory than it reserves

**Status:** open

**Found by.** Counting what each of a server's jobs allocates. No server was killed by any of these.

**How it showed.**

| work | it took | it had reserved |
| --- | --- | --- |
| opening a replica after one write of four million edges | 153 MiB | 92 MiB |
| a step of saving after that write | 116 MiB | 67 MiB |
| checking a write of 200,000 empty sections, which has 600 kB | 70 MiB | nothing |

**Cause.** A replica's claim leaves out the log that it decodes as it opens. A checkpoint probably copies what is unsaved twice, and rows leave room for one copy. The gateway's price counts a write's ids and rows, but not its sections.

**Fix.** None yet. The first two have a fix that has had too few runs to be released, at commit 4538ded4. The third needs a price for each section in `gateway/room.rs`.

**Test.** None. It needs that count of allocations, which is not released either.

**Cost.** Each can take some of the tenth of the memory that a server keeps free. Many such writes at once could take all of it.
