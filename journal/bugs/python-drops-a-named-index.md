# Python dropped an index that had a column's name

## Found by

An independent tester (a model), on the clients.

## How it showed

After `groupby("wh").agg({"wh": "sum"})` the groups' keys were left out without a word.

## Cause

Such an index was taken for a copy of the column, as after `set_index(drop=False)`.

## Fix

The two are compared, and the write is refused if they differ.

## Cost

None.

## Test

`test_values.py::test_an_index_that_differs_from_the_column_of_its_name_is_not_dropped`.
