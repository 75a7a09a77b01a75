# After a loss of power in an outage, no row of a table could be read

**Found by** an independent tester (a model), on disks, from another's lead.

**How it showed.** All nodes lost power while the store was down, and came back before it. Writes passed, and every query got `UNAVAILABLE`.

**Cause.** A node's saved catalog version was renamed over the last one without a sync. It is rewritten every 10 s, so on every node at once it was younger than the kernel's write-back.

**Fix.** The file is synced before the rename, and its folder after it.

**Cost.** Two syncs for each saved file, at most every 10 s for a table that changes. No write waits for them.

**Test.** `RestartInOutageTest.aSavedVersionIsSyncedBeforeItReplacesTheLast` looks for the sync in the JVM's flight record, and fails without the fix. It does not play the loss of power itself.
