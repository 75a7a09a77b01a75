# `load --create` changed the codes and long numbers of later files

## Found by

An independent tester (a model), on the clients.

## How it showed

`01067` became 1067, and `12345678901234567.89` was rounded, if they were not in the first file.

## Cause

The types were guessed from the first file. Later ones were read as for a table that the user had made.

## Fix

All files are surveyed before the table is made, and a guess must hold the values of each.

## What failed or was guessed wrong

Refusing the later file would have been right too, but would leave a table with the first file's rows and no way to add the second.

The first fix covered only guessed types. An independent tester (a model), on the fixes for clients, began with a Parquet file, whose declared types were taken unasked. The load now stops if a declared type could change a later file's values.

## Cost

With `--create`, files after the first are read once more, and an error in one of them now comes before the table is made.

## Test

`WholeFilesTest.aNewTableHoldsTheValuesOfAllItsFiles` and `aDeclaredTypeMustKeepTheValuesOfLaterFiles`.
