# In a block, a COPY within the limit got "retry later" for ever

## Found by

An independent tester (a model), on the clients.

## How it showed

On an idle node with the least memory, a COPY of 31 MiB of numbers, or of one text of 17 MiB, failed with `53200` each time.

## Cause

The decoder's memory was still counted while the block asked for its own. The decoder took three times a field's size rounded up to a power of two, and a block kept the memory of rows that were rolled back.

## Fix

The decoder is given up before the rows are held, and takes only as many characters as a field has. A rollback that drops over half of the rows gives their memory back.

## Cost

Such a rollback copies the remaining rows.

## Test

`PostgresBlocksTest.aBlockTakesCopiesUpToItsLimitInTheLeastMemory`.
