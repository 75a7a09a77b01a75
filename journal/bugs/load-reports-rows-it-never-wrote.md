# `load` reported rows as loaded that it never wrote

## Found by

An independent tester (a model), on the clients.

## How it showed

A load passed over a file's last rows of nulls. Run again with `--empty-rows keep`, it said that an earlier run had loaded all three rows. The table had one.

## Cause

The last batch was compared only if more were to come.

## Fix

Every batch that the cluster remembers is compared, also when none is left to send. A finished file still counts as loaded if the table has since gained one of its columns, such as a folder's.

## What failed or was guessed wrong

Comparing only the last batch is too little: a short row more or less seldom moves the end of its batch, so all later ones are the same. A difference that lies wholly before the last 32 batches still goes unseen. A digest in the bookmark would show it, but the Java producer sends no bookmarks.

## Cost

A second run converts up to 32 batches of each file once more. One with `--skip` for a column that has been dropped since now stops at a file that was loaded with it.

## Test

`WholeFilesTest.aFileThatWasReadOtherwiseIsNotReportedAsLoaded` and `aLoadedFileStaysLoadedWhenTheTableGainsItsFoldersColumn`. `expectedFailureOfADifferenceBeforeTheRememberedBatches` shows what is left.
