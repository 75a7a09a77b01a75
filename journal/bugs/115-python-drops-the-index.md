# Python's `write` dropped a DataFrame's index

## Found by

An independent tester (a model), on the clients.

## How it showed

After `groupby` or `set_index`, the write was acknowledged, and the index's columns were NULL in every row.

## Cause

The frame went to Arrow with `preserve_index=False`.

## Fix

Named levels become columns, unless the frame has that column already. Unnamed levels stay labels.

## What failed or was guessed wrong

Arrow's own `preserve_index=None` would send unnamed levels as `__index_level_0__`, and so refuse any filtered frame. Writing only the levels that the table has would drop a misspelled one in silence.

## Cost

A frame whose index has a name that the table lacks is now refused.

## Test

`test_values.py::test_the_named_levels_of_an_index_are_written`.
