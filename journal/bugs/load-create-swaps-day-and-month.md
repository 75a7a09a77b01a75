# `load --create` swapped day and month in a later file

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

A file with `01.02.2027,12.31.2027` stored January 2 alone, but February 1 after a file that made the second column TEXT. With that file first, the same command failed when run again.

## Cause

Under an existing schema, a TEXT column had no trial as a date or number, so it proved nothing about the other columns.

## Fix

A TEXT column is also tried as a new column would be, only for what it proves: as a date always, and as a number with `--create`.

## What failed or was guessed wrong

Numbers do not count without `--create`. In a column that a user made TEXT, `3,4` is likelier a list, and would make plain files ask.

## Cost

A TEXT column is parsed as a date or number until its first value that is none. A file with such dates, which an earlier release loaded day first, is now reported as read otherwise.

## Test

`WholeFilesTest.aColumnThatAnotherFileMakesTextStillProvesItsFilesSpelling`.
