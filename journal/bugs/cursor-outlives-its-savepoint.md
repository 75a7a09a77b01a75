# A cursor outlived the rollback to a savepoint before it

## Found by

An independent tester (a model), on the clients.

## How it showed

It could still be fetched from, and its name could not be declared again.

## Cause

A savepoint knew nothing of cursors.

## Fix

It marks those that there are, and a rollback closes the later ones.

## Cost

None.

## Test

`PostgresBlocksTest.aCursorEndsWithItsSavepoint`.
