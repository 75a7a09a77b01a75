# A stalled `restore` rolled back the cluster that its rerun had made

**Found by** an independent tester (a model), on the log and on interrupted backups.

**How it showed.** A `restore` hung in its uploads. The operator ran it again, started the nodes, and wrote durable rows. Then the first run went on, and failed with "A cluster has started".
But it had put each table's pointer back to the backup's, in a later incarnation. The nodes stopped, and 30 of 40 durable rows were out of reach.

**Cause.** The store was found unused only before the uploads. Each pointer was then swapped, in a loop that won against whatever was there.

**Fix.** Between each read of a pointer and its swap, the restore makes sure that the store has no cluster record. So the swap's condition fails for any pointer that a cluster has moved.
One check after the uploads would have left the same gap for a run that stalls later.

**Cost.** One GET for each table.

**What is left.** By reading, a run that stalls between its check and its swap can still land after the other's record and before the new cluster first moves that pointer. No row is in the table yet that the backup lacks, but the cluster may refuse the table, and the restore must be made again into an empty prefix.

**Test.** `BackupsTest.aRestoreThatStallsUntilAnotherHasEndedLeavesItsPointers`.

The same tester read that a backup into a symbolic link did not sync its subfolders. It does now. No test shows that, since it takes a loss of power.
