# An index never recovered from a `DROP COLUMN` that an old copy lacked

**Found by** a developer (a model), by reading. Another repeated it on a cluster of processes.

**How it showed.** An index was saved after a `DROP COLUMN`, and the cluster went on from a copy whose table still had the column, and all its rows. Searches were right, but those that read the column scanned the table.
Merging the index's pieces failed without end, as `system.failures` said.

**Cause.** A saved index is [checked against its table](views-kept-rows-that-an-old-copy-lacked.md) by its rows alone.

**Fix.** A piece that is about to be merged counts as lost if it lacks a column of the table, so the index is made again. The node first asks the controller, since it may only have missed the drop.

At first that was all, so searches scanned until that merge, and a piece of full size is never merged. Now a read that fails in a saved piece has it put to the same check.

**Test.** `DerivedLifecycleTest.anIndexIsMadeAgainIfAnOldCopyOfTheTableHasAColumnThatItsPiecesLack` and `aSearchFindsOutThatAPieceWhichIsNeverMergedLacksAColumn`.
