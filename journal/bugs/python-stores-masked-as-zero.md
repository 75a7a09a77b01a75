# Python stored a missing value as 0

## Found by

An independent tester (a model), on the clients.

## How it showed

A masked NumPy value was stored as 0, and `NaT` as the text `NaT`. A `timedelta64` lost its unit, and a column of pandas' periods went into BIGINT as ordinals.

## Cause

The client called `item()` on whatever had it. The node read an Arrow extension type as the type that carries it.

## Fix

Masked values, `NaT` and `NA` are null. Durations and arrays are refused, and the node refuses pandas' extension types.

## Cost

None.

## Test

`test_values.py::test_a_missing_value_is_null`, `test_a_value_that_is_more_than_a_number_is_not_taken_for_one` and `test_a_period_is_not_taken_for_its_ordinal`.
