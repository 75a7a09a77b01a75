# A view stayed broken on a node that missed two changes of retention

## Found by

An independent tester (a model), on histories.

## How it showed

A node was paused while retention was set and reset. Afterwards each of its reads of the view failed four plans and scanned the table, and nothing named it.

## Cause

A view's folder was named after its expiry bucket, so the name went A, B, A. The first A was swept and the second began at version 0, while the paused node kept the first and applied the second's edits to it.

## Fix

The view's definition counts the changes of its bucket, and the folder is named after that count. No name is used twice, so the sweeper cannot race a new use either.

## What failed or was guessed wrong

A random ID in the manifest would have told the two histories apart, but not which is newer, and would have left the race with the sweeper.

## Cost

One more field in a view's stored definition, which is 0 where it is absent.

## Test

`RetentionChangesTest`.
