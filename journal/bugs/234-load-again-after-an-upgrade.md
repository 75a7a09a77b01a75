# Running a load again after an upgrade doubled rows

## Found by

An independent tester (a model), on the operator's tools.

## How it showed

Release 0.2.0 had loaded a JSON file with nested decimals such as 1.500. The same command of 0.3.0 added 4,437 of its 200,000 rows again.

## Cause

A load resumes by its count of batches, and batches are cut by the length of the parsed text. 0.3.0 kept the trailing zeros, so the file had more batches. Nothing compared the rows that were skipped with those that were written.

## Fix

Before it adds anything, a resumed load fetches the last written batch's checksum and the table's schemas, and makes that batch again under each. If none matches, or the file has fewer batches than were written, the load stops and says why.

## What failed or was guessed wrong

Cutting as 0.2.0 did would break the files that 0.3.0 loaded, under the same kind of ID. Comparing also when nothing is left to send would fail a nightly `load inbox/*` for every old file once a column has been widened.

The first fix sent the batch again under its sequence, so it compared under the latest schema only. An independent tester (a model) showed that an interrupted load could then not be finished once a column had been widened, which 0.3.0 could.

## Cost

One more method for clients. If another release was interrupted at exactly as many batches as this one makes of the whole file, that is not noticed.

## Test

`WholeFilesTest.aLoadDoesNotGoOnFromBatchesThatWereCutOtherwise` and `anInterruptedLoadIsFinishedAfterAWidening`.
