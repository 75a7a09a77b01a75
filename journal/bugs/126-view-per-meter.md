# A view with a group for each meter ended every node

## Found by

An independent tester (a model), on reads.

## How it showed

A view by meter and hour over three million meters, with 17 aggregate states. All three nodes ran out of heap, and again 20 to 50 s after each restart, with no further write.

## Cause

`SortedRollup` merges pieces on the heap. Its only limit was two million rows, but it takes 48 bytes or more for each group and state, and a merge is sliced only by windows of time. One hour of all meters is one slice. The same class made steps, backfills and the hot tails of reads, and a step took whole batches however tall they were.

## Fix

`SortedRollup` takes a number of bytes. It works out its size from the rows, and again from the groups once they are sorted and before any state exists, and declines if that is more. `ViewKind` reserves those bytes from the node's pool, and leaves the rows to DuckDB, which spills, if they do not fit or the pool is busy. Steps and hot tails are cut by decoded bytes (`HotStep`), parts of a backfill by bytes, and a tail with too many groups is left to a scan.

## What failed or was guessed wrong

The first plan was to reserve for a whole build, and wait for room. A backfill waits for the store in the middle of its build, so in an outage it would have held up seals, and a view would have waited behind merges. DuckDB was already there as the slow path, so a view need never wait. Slicing a window by a second key was not tried: it needs bounds that text keys lack.

## Cost

Large merges run in DuckDB, and so do steps while the pool is busy. A read takes fewer hot rows on the leader before it falls back to a scan. Arrays over 16 MiB are no longer kept between steps.

## Test

`ViewKindTest.aMergeOfVeryManyGroupsInOneWindowStaysOffTheHeap` counts what the merging thread allocates.
