# A missing pointer emptied the table, and its files were then deleted

**Found by** two independent testers (models), on the operator's tools and on the lake.

**How it showed.** With a table's `pointer` missing, a restore or any `ALTER TABLE` made it answer 0 rows, with no error. The sweeper then deleted its data files.

**Cause.** One call served `CREATE`, `ALTER` and a restore, and took "no pointer" for "new table". It committed an empty version 1.

**Fix.** Creating is a call of its own, made only for a pending `CREATE`. The cluster's record names that table, so a restore that finds the statement half done
can finish it. Everywhere else an absent pointer is a missing file: it is named in `system.failures`, only that table stops, and putting it back mends the table.
A pointer that comes back after a restore is still of the old incarnation, so a partition moves it on before it starts from it.

The same mistake lay one level up. Empty voters took a store without `cluster/record.json` for an empty one, and started a new cluster beside its tables.
They now wait, and go on when the record is put back. That also stops nodes that are started while `restore` is still copying.

**Cost.** One more PUT of the record for each `CREATE TABLE`, one LIST at a first start, and a new field in the record. If an earlier release lost all its
disks in the middle of a `CREATE`, that table shows as lacking its pointer, and has to be purged.

**Tests.** `HandoffTest.aMissingPointerIsNamedAndNeverMadeAnewAndPuttingItBackMendsTheTable`, `RestoreTest.aRestoreCreatesOnlyTheTableThatWasBeingCreated`,
`ClusterRecordTest.tablesWithoutARecordAreNoEmptyStoreAndPuttingItBackEndsTheWait`, and `BackupTest` on real processes.
