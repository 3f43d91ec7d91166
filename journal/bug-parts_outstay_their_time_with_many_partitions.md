# With very many partitions, stored parts stay for longer than 90 s

**Status:** open

**How it showed.** With 1,500 partitions on one server that were all written to, no file of parts had gone after 143 s, as at 3343da7. With 200 they stayed for
111 s. The machine was overloaded.

**Cause.** Parts go only once [a checkpoint of each replica is a minute old](bug-stored_parts_outstay_their_time.md), and the promise leaves a few seconds for
making them all.

**Fix.** None was tried.

**Test.** `python/tests/known_bugs/4-memory-and-disk/parts_outstay_their_time_with_many_partitions.py`, which is expected to fail. It fails only on a busy machine.

**Cost.** None.

**Review.** An independent review found it.
