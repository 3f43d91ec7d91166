# Rounding to 16 bits missed the nearest value

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Of a million float64 values, an import or an ingest stored 50 as the wrong float16 and 61 as the wrong bfloat16, each by one in the last place.

**Cause.** The library rounds to float32 first, which can make a tie of a value that is beside one.

**Fix.** That first step now rounds to an odd last bit, which is never a tie (`partition/src/source/tables/numbers.rs`). An ingest checks a digest of the rounded values
when it resumes, so one that an earlier release began keeps its rounding until it gets a new name. Text, and integers beyond 2⁵³, still become float64 first, as they do
in NumPy.

**Test.** `python/tests/regressions/test_input_values.py::test_rounding_to_16_bits_finds_the_nearest_value`, and `test_an_ingest_that_an_earlier_release_began_goes_on`.

**Cost.** Format: the bookmark of a new ingest into a graph of 16-bit rows begins with a 3, and an earlier release refuses to go on with it.

**Review.** A tester who had not seen the fix compared every tie of float16, and the values on either side of it, with NumPy, and found no difference. Ingests of both
16-bit types that the last release began went on under either release, and after a renewal. The last release refuses one that this release began, even before `shoal
upgrade`.
