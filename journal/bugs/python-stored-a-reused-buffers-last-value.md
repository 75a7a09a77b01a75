# Python stored a reused buffer's last value in every row

**Found by** an independent tester (a model), on the fix for a generator that reuses its dict.

**How it showed.** A generator filled one `bytearray` with `readinto`. The write was acknowledged, and all rows had the last bytes.

**Cause.** The copy of each row was shallow.

**Fix.** Buffers, NumPy arrays, lists and dicts in a row are copied too.

**Cost.** A look at each value's type, for rows that are given as dicts.

**Test.** `test_a_generator_may_fill_one_buffer_again` in `test_split_writes.py`.
