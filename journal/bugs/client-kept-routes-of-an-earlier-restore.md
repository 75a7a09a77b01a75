# After a second restore a Java client never failed over again

**Found by** an independent tester (a model), on backup and restore. 0.3.0 has it too.

**How it showed.** A client that outlived two restores of one backup kept sending to a node that had been killed.

**Cause.** A client ignores a route whose version is not above its last, and every restore of a backup started at the same version.

**Fix.** The version follows the clock at a restore, as epochs do. That needs no change in clients, so old ones gain too.

At first each restore also leapt by 18 hours' worth of versions, so [going back to an older backup](token-of-a-later-restore-is-never-lost.md) still started lower. The leap is now 4 seconds' worth.

**Test.** `FirstEpochsTest.aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster`.
