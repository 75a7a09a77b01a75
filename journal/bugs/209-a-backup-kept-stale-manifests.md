# A repeated backup kept manifests that named the old prefix

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A restored cluster was backed up into the folder that it had come from, and that backup was restored to a prefix of the same name.
Tidewater's own SQL was right, but pyiceberg looked for files under the first cluster's prefix.

**Cause.** `restore` wrote manifests with new locations under their old names, while `backup` takes a name that it holds for the same object.
The second restore then skipped the relocation, since the pointer's location had not changed.

**Fix.** `restore` writes the version again under a new commit ID, with its root, manifests, list and metadata, so a name stands for one content everywhere. It always does, so a
folder that 0.3.0 has left with stale manifests restores rightly too. The pointer is now set by a conditional PUT, since an unconditional one could land late.

Fetching the metadata again whenever the cluster differs would have been less code, but it overwrites the earlier backup's files before the new one is whole.

**Cost.** A restore rewrites manifests even at the same location. The copies under the old names stay until the table's sweeper finds them.

**Tests.** `BackupsTest.aRestoredStoreIsBackedUpIntoTheSameFolderWithItsOwnObjects` and `aRestoreThatFailedAtItsLastStepCanBeRunAgain`.
