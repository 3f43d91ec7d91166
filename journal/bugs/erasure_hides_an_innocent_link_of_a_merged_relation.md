# An erasure hid another account's link, in a relation that merges repeats

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Three logins were ahead of the clock when one of their accounts was erased. A slower feed then repeated another of them with an earlier time. From then on the list hid the third account and showed the erased entry, in the export too.

**Cause.** An erased entry that was ahead of the clock got a mark, which names it by its time and its number among the entries of that time. A repeat moves an entry to an earlier time, and so renumbers the others.

**Fix.** Such a relation gets no marks. The step moves the erased entry's date to the clock, as a repeat would, and gives it a hole there at once. No read sees that date. Naming marks by position was not built: every read of a marked list would have had to turn them into numbers. A graph whose clock has no time yet cannot move a date there, and still gets a mark.

**Test.** `test_erasures.py::test_an_erasure_hides_no_other_link_of_a_relation_that_merges_repeats`.

**Cost.** Format level 3. A mark that an earlier release made stays until the clock passes it.
