# `load` reported rows as loaded that it never wrote

## Found by

An independent tester (a model), on the clients.

## How it showed

A load passed over a file's last rows of nulls. Run again with `--empty-rows keep`, it said that an earlier run had loaded all three rows. The table had one.

## Cause

The last batch was compared only if more were to come.

## Fix

Each batch carries a bookmark with a digest of the checksums of all batches up to it. A second run makes them again, under each schema that the table has had, and compares the digest, also when none is left to send.
Batches of earlier releases have none, so the last 32 of them are compared one by one. A finished file still counts as loaded if the table has since gained one of its columns, such as a folder's.

## What failed or was guessed wrong

Comparing only the last batch is too little: a short row more or less seldom moves the end of its batch, so all later ones are the same. The first fix compared the 32 that the cluster remembers, and missed a difference before those.
That remains for a file that an earlier release loaded, and no fix is possible: nothing of its earlier batches is stored but their number, and rows do not name their producer.
Searching the table for the batches was weighed too. A key that may only write cannot, and once retention has removed those rows, a load that kept a row and one that skipped it leave the same state. It would also read a partition for each old file of a nightly `load inbox/*`.
At first the load only stopped giving a count of earlier rows for such a file. But it still ended with success while the table could lack a row, so now it stops with an error. A nightly load must leave those files out.

## Cost

A second run converts what was loaded once more, for each form that the file's columns have had in the table. Each file's producer keeps about 25 more bytes. The Java producer has `send(batch, bookmark)` and `bookmark()`.

## Test

`WholeFilesTest.aFileThatWasReadOtherwiseIsNotReportedAsLoaded` and `aLoadedFileStaysLoadedWhenTheTableGainsItsFoldersColumn`. `aDifferenceBeforeTheRememberedBatchesIsNoticed` is for the digest, and `aFileStopsTheLoadIfAnEarlierReleasesBatchesCannotBeCompared` for the rest.
