# After a backup was restored, a running program's values went into another column

**Found by** an independent tester (a model), on the operator's tools and the lake's upkeep.

**How it showed.** A column was added after a backup, and a Java program looked the table up. The backup was restored, and another column was added. The program's value for the first
column was acknowledged, and stored in the second. Likewise a cut from after the backup was honoured under another schema, and gave another column's value.

**Cause.** A restore takes the definition back, and field IDs and schema versions were then counted on from there a second time. Epochs leapt, and these did not.

**Fix.** When a cluster first starts from a backup, each table gets one more schema with the same columns. Its version is [the number from the clock](140-a-second-restore-reused-positions.md) that
epochs go on from, so versions now have gaps, and a cut that names one in a gap is refused. It also skips 1,000 to 1,999 field IDs, and a batch with a field that no schema has had is refused.
That protects clients of earlier releases too, which having the client send its schema's version would not.

New table IDs would close all of this without a clock. But object names, keys' rights and every token have the ID, and the manual promises that those come back.

Field IDs index arrays, so they cannot follow the clock. An ID is reused if over 1,000 columns were added after the backup, and the new columns of two restores collide about once in 1,000.
So the Java client now also sends a fingerprint of its columns' IDs and names with each write, and a table that has never had those columns refuses it. A schema's version would not do:
a client that outlives two restores of one backup has a lost version, and the right columns. A leader that does not know a fingerprint asks the controller before it refuses.

A read `at` a cut from one restore is refused in another, even if no column changed: the second cluster cannot know which columns the first one's version had.
Cuts could name the earliest version with the same columns. But their version is what keeps them apart [when two restores share epochs](140-a-second-restore-reused-positions.md), so that would trade a refusal for a wrong answer.

**What is left.** Java clients before 0.4.0 have only the gap. Their writes hold nothing but field IDs and types, so a stale one is byte for byte a valid one, and no node can tell them apart.

**Cost.** One more schema in each table for each restore, which counts toward the cluster's capacity. Checking a batch of such a table allocates up to 8 KB more for each restore.
A batch that is written over HTTP is copied once more, to carry its long version. A native write has four more bytes.

**Tests.** `RestoredColumnsTest`, `FirstEpochsTest.aBackupStartsAboveTheEpochsAndSchemasOfItsEarlierRestoresAndOfItsOwnCluster`, and `ReleasedBackupTest` on real processes.

**Expected to fail**, for what is left: `RestoredNumbersTest.expectedFailureOfTheNextFieldIdsOfTwoRestoresAThousandSecondsApart`, `expectedFailureOfTheFieldIdsOfOverAThousandColumnsAddedSinceTheBackup`.

**Since then,** writes that name no columns are refused, so [the gap in field IDs has gone](../history-ids.md), and those two tests with it.
