# `backup` replaced another cluster's backup

**Found by** an independent tester (a model), on the operator's tools, by reading. A developer (a model) reproduced it.

**How it showed.** A second cluster was backed up into the first one's folder. That deleted the first backup, with exit code 0.

**Cause.** A folder was checked only for being some backup's.

**Fix.** The folder's backup must have the cluster's ID, or be the very one that the cluster was restored from. `restore` notes that in `cluster/origin`. Shared table IDs would not do, since a
trial copy has those too. They count only for backups from before clusters had IDs.

**Cost.** One small object in a restored store. A cluster that an earlier release restored needs a new folder for its next backup.

**Test.** `BackupsTest.anotherClustersBackupIsNotReplaced`.
