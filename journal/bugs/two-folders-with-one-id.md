# Of two folders with one ID, the older can take the node's ID

**Found by** a developer (a model), by reading. It was then shown in the controller's simulation, not on real processes.

**How it shows.** A node's old machine is started while its successor is down or paused, and gets the node's ID. That happens if it was replaced before 0.4.0, or if it has a copy of the successor's folder and starts at another address than its old one.
It counts as an old disk, and catches up before it counts in a recovery. So `replicated` rows are lost only if a second disk of a partition goes, or is as old, before then.

**Cause.** The controller [tells folders apart by their IDs](a-rebooted-old-node-takes-its-id-back.md). A copy has the same ID, and all folders that joined before 0.4.0 have the ID 0.

**Still open.** Such a folder holds just what the node's own disk holds after a rollback, which must rejoin unasked. A new ID at each start, or at the upgrade, would shut out both, so neither was built. An operator should empty the folder of a machine that has been replaced.

**Expected to fail:** `SuccessionTest.expectedFailureOfAFolderThatWasReplacedBeforeFoldersHadIds` and `expectedFailureOfACopyThatWasLeftBehindAndStartsAtANewAddress`.
