# A block could escape its modes

## Found by

An independent tester (a model), on the clients.

## How it showed

`SET TRANSACTION` changed the isolation after the first read, and a second `BEGIN READ WRITE` lifted a read-only block. With `tidewater.at`, a SERIALIZABLE block read and wrote, and read the table that it had written to.

## Cause

The modes were settings like any other, and only a read at the block's own cut was checked.

## Fix

As in PostgreSQL, the isolation is fixed, and READ ONLY cannot be lifted, after the first query and within a savepoint. Every read is checked, whatever its cut.

## Cost

None.

## Test

`PostgresBlocksTest.theModesOfABlockAreFixedByItsFirstQuery` and `aReadAtANamedCutObeysItsBlock`.
