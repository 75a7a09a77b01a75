# 0.3.0's `backup` of a 0.4.0 store could not be restored

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** The nightly job had not been upgraded. It succeeded, and `restore` called its index damaged.

**Cause.** 0.3.0 leaves the fields that it does not know out of the index's definitions, which then differed from those in the tables' versions.

**Fix.** For such an index, a definition that agrees in all that 0.3.0 knows is taken from the table's version.

**Cost.** None.

**Test.** `BackupsTest.anEarlierReleasesBackupOfALaterStoreGetsItsFloorsFromTheTables`.
