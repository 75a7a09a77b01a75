# A repeated `load` stopped after DROP COLUMN

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

After DROP COLUMN or RENAME COLUMN, `load t a.csv b.csv --skip note` stopped at `a.csv`, which was wholly loaded. 0.3.0 went on. A developer (a model) found the same for the column of a `column=value` folder.

## Cause

A fix made `load` compare finished files too, and their batches cannot be made without the lost column.

## Fix

If the batches differ, the file is read again under each schema after which the table lost a column, without skipping those columns, and compared exactly.

## What failed or was guessed wrong

Comparing only the counts of rows would have let a file that was read otherwise pass as loaded. A load that was killed, finished after RENAME COLUMN with `--skip`, and run a third time, was still refused. [The digest](load-reports-rows-it-never-wrote.md) is that of the latest run's reading, which ended that.

## Cost

Two more passes over such a file for each of those schemas.

## Test

`WholeFilesTest.aLoadedFileStaysLoadedWhenTheTableLosesItsColumns` and `aFileThatWasFinishedUnderOtherColumnsStaysLoaded`.
