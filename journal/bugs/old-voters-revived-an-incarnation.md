# Voters with disks from before a restore revived their incarnation

**Found by** an independent tester (a model), by reading. It was then shown with real voters in one process.

**How it showed.** A voter was declared gone, and the cluster was later restored. During an outage of the store the other two started from disks of before the restore. They served the old incarnation, although the third answered from the new one.
Without the declaration they waited, but said that they waited for an answer.

**Cause.** An answer from a later incarnation [counts as silence](voters-took-another-clusters-log.md) until the store confirms it, and nobody waits for a silent voter that the log has as gone.

**Fix.** A voter that gives such an answer is waited for, whatever the old log says of it. The node says that it waits for the store. An operator can still declare that voter gone.

**A second fix.** Another tester (a model) started the third voter 3 s after the other two. They had stopped waiting by then, and never asked again: they denied a table with durable rows, and acknowledged `replicated` rows that were later lost.
Now a leader that has not read its own record in its term asks the other voters each time that the store fails it. An answer from a later incarnation [stops the cluster](old-nodes-acknowledge-after-a-restore.md) as a later record does, through restarts too.
A registration was rejected as the signal: in an outage only a node with partition logs names its incarnation there. Another cluster gives no answer, and nor does a rehearsal whose store has another address.

**Cost.** A voter that has gone on in a copy of the store under the very same address stops a sound cluster that elects a leader in an outage, until the store is back.

**Left open in 0.4.0.** The two serve until they hear the third, and for the rest of their 10 s leases. While it and the store are silent, their disks and all that they can hear are the same as in a sound cluster
that has lost a voter and restarts in an outage. Only refusing that restart would stop them, and it was promised to work.

**A third fix** refuses that restart. A log's word that a voter is gone counts only once the store's record has that log's incarnation, or an operator declares the voter gone again.
A voter that is already taking part in the same incarnation confirms it too, so one voter's restart in an outage does not wait, and one `declare-gone` opens every voter's gate.

Taking any answer from the store as enough was rejected, although the leader reads the record anyway: the store can fail between the two reads.
The second fix stays, since it still stops a cluster whose operator has wrongly declared the later voter gone.

**Its cost.** A cluster that has a gone voter, and whose other voters all restart in an outage, waits for the store or an operator.

**Test.** In `VoterDiskTest`, `disksFromBeforeARestoreDoNotGoOnWithoutAVoterThatWasGoneThen` and `disksFromBeforeARestoreStopForGoodOnceTheLaterVoterStarts` each fail without their fix. `aRehearsalsVoterStopsNobodyInAnOutage` guards the other side, and
`disksFromBeforeARestoreWaitWhileTheStoreAndTheLaterVoterAreSilent` was the expected failure. `aColdStartWithoutAGoneVoterWaitsForTheStoreAndOneVotersRestartDoesNot` shows the cost and its bounds.
