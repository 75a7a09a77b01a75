# `load` wrote most of a file and then refused it

## Found by

An independent tester (a model), on the clients.

## How it showed

A file of 100,000 rows ended with `9999-12-31T23:59:59-05:00`. The load failed with 94,250 rows written, named a row of a batch and not a line, and the mended file doubled those rows.

## Cause

There were two gates. The first pass only parsed each value. The range of times, and the size of a batch, were checked as the batch was sent.

## Fix

A second pass makes every batch and runs the write's own check on it, before the table is made or a row is sent. It halves a refused chunk to name the line. Batches now hold only the file's columns: before, a narrow file could not be loaded into a wide table, since the table's other columns counted toward the limit.

## What failed or was guessed wrong

Adding the range of times to the first pass would have been cheaper, and would have left two gates to keep equal.

## Cost

Each file is read and converted once more.

## Test

`WholeFilesTest.aValueThatOnlyAWriteRefusesIsFoundBeforeAnyRowIsWritten` and `aNarrowFileLoadsIntoAWideTable`.
