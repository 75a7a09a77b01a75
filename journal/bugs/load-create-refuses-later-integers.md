# `load --create` refused int64 after double

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

pandas wrote a column as double in one Parquet file, for a gap, and as int64 in the next. The load stopped with "could change the values of a later file". 0.3.0 took them.

## Cause

The check went by the declared type, though a Parquet integer that would be rounded is refused anyway.

## Fix

A REAL or DOUBLE column takes the declared integers of later files.

## What failed or was guessed wrong

Those of CSV and JSON are still refused beforehand, since they would be read as the nearest value.

## Cost

An integer that would be rounded is refused at its own file, after the earlier files are loaded.

## Test

`WholeFilesTest.laterParquetIntegersGoIntoADoubleUnlessItWouldRoundThem`.
