# A damaged cached piece made a view wrong for good

## Found by

An independent tester (a model), on disks.

## How it showed

One bit flipped in a node's copy of a saved piece, after its first read. The view was wrong for ever: the next merge stored the wrong sum under a good checksum.

## Cause

A piece checked each part once for as long as it was mapped, and use kept it mapped. The merge took the same open piece.

## Fix

A piece checks again all that has been read of it: for a read when `cache.verify_interval` has passed, and for a merge both before and after. That covers unsaved pieces in files and an index's sections. Lucene's scratch files are checked against their own footers after they are copied. Damage to bytes that were whole before is not blamed on the store. Views of earlier releases are built again.

## What failed or was guessed wrong

Clearing the marks, so that the next read of each block checks it, is not enough: totals and Lucene's reader are kept with the piece, and never read the block again. Checking only before a merge leaves the merge's own seconds open.

## Cost

Two more passes of CRC32C over a merge's inputs, and one backfill of each view after the upgrade. A read can still be wrong within the interval, as the manual says, but that is never stored.

## Test

`StoredPiecesTest.aReadNoticesDamageToAPieceThatWasReadBefore` and `aMergeNeverStoresDamageToAPieceThatWasReadBefore`.
