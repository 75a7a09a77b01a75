# An error's detail forgot the statements before a COMMIT

## Found by

An independent tester (a model), on the clients.

## How it showed

`BEGIN; INSERT; COMMIT;` and a bad INSERT in one message wrote a row, and the detail said only that this statement wrote nothing.

## Cause

COMMIT cleared the count, which also guarded ROLLBACK.

## Fix

ROLLBACK has a flag of its own, and a COMMIT counts each statement whose rows it wrote.

## Cost

None.

## Test

`PostgresBlocksTest.whatARequestHasCommittedIsOwnedUpTo`.
