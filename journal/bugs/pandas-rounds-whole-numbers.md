# `to_pandas()` rounded whole numbers beside a NULL

## Found by

An independent tester (a model), on the clients.

## How it showed

8949020000012345671 came back as 8949020000012345344.

## Cause

pyarrow makes floats of an integer column that has a null.

## Fix

Such a column gets pandas' nullable `Int32` or `Int64`.

## Cost

Its missing values are `NA`, no longer `NaN`.

## Test

`test_values.py::test_whole_numbers_beside_a_null_keep_their_digits_in_pandas`.
