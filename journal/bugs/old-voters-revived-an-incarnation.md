# Voters with disks from before a restore revived their incarnation

**Found by** an independent tester (a model), by reading. It was then shown with real voters in one process.

**How it showed.** A voter was declared gone, and the cluster was later restored. During an outage of the store the other two started from disks of before the restore. They served the old incarnation, although the third answered from the new one.
Without the declaration they waited, but said that they waited for an answer.

**Cause.** An answer from a later incarnation [counts as silence](voters-took-another-clusters-log.md) until the store confirms it, and nobody waits for a silent voter that the log has as gone.

**Fix.** A voter that gives such an answer is waited for, whatever the old log says of it. The node says that it waits for the store. An operator can still declare that voter gone.

**What is left.** If that voter is really silent too, nothing tells the two of the restore until the store is back.

**Test.** `VoterDiskTest.disksFromBeforeARestoreDoNotGoOnWithoutAVoterThatWasGoneThen` fails without the fix.
