# A frame's float32 got stray digits, and a NumPy time moved

**Found by** independent testers (models), on the clients.

**How it showed.** A float32 0.1 became 0.10000000149011612 in a wide DECIMAL. In a column of objects, a `datetime64[10s]` of 2023 was stored as 1975.

**Cause.** The node widened the float to a double before it took its shortest spelling. Arrow drops the multiple of a NumPy unit, and the client converted such times itself only among other classes.

**Fix.** The float stays a float, and the client always converts NumPy's times among objects.

**Cost.** Such a column is converted value by value.

**Tests.** `test_a_float32_gives_a_decimal_no_stray_digits` and `test_numpy_times_among_objects_keep_a_multiple_of_their_unit`.
