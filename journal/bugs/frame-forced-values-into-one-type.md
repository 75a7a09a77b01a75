# A frame's column of objects stored True as 1.0

**Found by** an independent tester (a model).

**Cause.** Arrow gives such a column the type of its first values, and converts the rest by whatever Python allows. Trying every pair of 26 values showed more than the
two cases that had rules: NumPy's True, and even a UUID, became 1 among whole numbers, a `float16` became 0, text became bytes, and one pair ended the interpreter.

**Fix.** One rule in place of one for each pair. A column whose values have several classes is sorted into families. Only whole numbers with floats or with decimals, and dates with times,
may mix, and NumPy's scalars become Python's first. A column of one class costs one pass over its values' types.

**Cost.** Text among bytes is now refused, as it is in dicts.

**Test.** `test_values.py::test_a_frame_does_not_force_a_value_into_the_type_of_its_neighbours`.
