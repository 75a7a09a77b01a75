# Python refused an index that equals its column

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

`set_index("id", drop=False).convert_dtypes()` got "The index and the column named id differ". 0.3.0 took it.

## Cause

`Index.equals` is false between NumPy's types and pandas' own.

## Fix

If it is false, the gaps and the values, or their texts, are compared one by one.

## What failed or was guessed wrong

Casting the index to the type of the column could hide a difference, as of 1.5 from 1.

## Cost

One pass in Python over such a frame.

## Test

`test_an_index_may_repeat_its_column_in_another_type` in `test_values.py`.
