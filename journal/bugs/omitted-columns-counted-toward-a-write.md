# A narrow HTTP write to a wide table got `TOO_LARGE`

## Found by

An independent tester (a model), on the clients.

## How it showed

A body of one column was refused at a few thousand rows in a table of 1,000 columns, although its batch was far below 32 MiB.

## Cause

The size was estimated as if every column of the table had a value in every row, and the table's first column was filled with nulls. COPY and `load` avoided that by leaving the other columns out of the schema.

## Fix

Only the columns that a body names are counted, and one of them gives the number of rows.

## What failed or was guessed wrong

Nothing.

## Cost

None.

## Test

`RowFormatTest.omittedColumnsDoNotCountTowardTheSizeOfAWrite`.
