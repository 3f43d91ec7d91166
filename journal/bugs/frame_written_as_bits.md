# A frame of small integers was written as bits

**Status:** fixed

**Found by.** A tester of the read path.

**How it showed.** A data frame of uint8 flags was imported into 8-bit rows as 1.0, and written as 0.00195.

**Cause.** NumPy has no 8-bit floats, so a write takes their bits as uint8, and it took a frame for such an array.

**Fix.** A frame is never bits, for bfloat16 either, and is refused.

**Test.** `test_dtype.py::test_a_frame_of_small_integers_is_not_written_as_bits`
