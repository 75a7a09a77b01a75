# Python could not write a frame with a large categorical

**Found by** an independent tester (a model), on the fixes to the clients.

**How it showed.** A frame with 3 million categories got `TOO_LARGE: A row is too large for a batch`, and so did ten of its rows. Arrow's `string_view` did too.

**Cause.** A slice keeps its whole dictionary, or all of a view's buffers, so halving never made the body smaller.

**Fix.** A dictionary with more values than the part has rows is cut to those in use, and views are sent as plain strings or bytes. Dictionaries are not decoded, since a small one can stand for gigabytes.

**Cost.** A copy of such columns. Before version 18, pyarrow cannot convert views, which are then sent as they are.

**Test.** `test_values.py::test_a_slice_is_sent_without_the_rest_of_its_source`.
