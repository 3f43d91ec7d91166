# A loader left out for ever a string id that was created after it

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With `skip_unknown` on the live graph, a string that came later was left out of every pass, and a state that had been saved before it came was refused.
Integer ids had neither problem.

**Cause.** A loader converted its strings once, and an unknown one got an id that no node has.

**Fix.** It keeps the unknown strings, and asks for them again whenever a batch lacks a seed, and before it deals by locality (`_seeds.Awaited`). Its digest uses the id
that each is going to get.

**Test.** `test_input_values.py::test_a_loader_finds_a_string_that_was_created_after_it`, for nodes and for pairs.

**Cost.** One more look-up for a batch that has such a string. A state that an earlier release saved while a string was unknown is refused.

**Review.** A tester who had not seen the fix created strings between passes, within one and from another client, for nodes and pairs, given as lists, tuples, NumPy and
Arrow arrays, with `locality`, `disjoint` and a pickled loader. All were found, earlier states were accepted, and a snapshot still left them out. A member of an `Enum` of
strings was still left out, since `str` gives its name and not its value. That is mended (`test_a_loader_awaits_a_member_of_an_enum_by_its_value`).
