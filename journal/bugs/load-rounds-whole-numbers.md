# `load` changed Parquet's large whole numbers

## Found by

An independent tester (a model), on the clients.

## How it showed

An int64 of 2^53+1 went into a DOUBLE rounded, where Arrow and `Producer.add` refuse it. A developer (a model) found the reverse while fixing it: a double of 2^60 went into a BIGINT with other last digits.

## Cause

Parquet's values passed through their text, which is read as the nearest value, and a float's is its shortest spelling.

## Fix

Large whole numbers go to `ColumnBuilder.add` as numbers, under the rule that Arrow's have.

## What failed or was guessed wrong

Numbers in CSV and JSON have no type, and stay the nearest value, as in SQL and COPY.

## Cost

None.

## Test

`FaithfulLoadTest.aWholeParquetNumberKeepsEveryDigitOrIsRefused`.
