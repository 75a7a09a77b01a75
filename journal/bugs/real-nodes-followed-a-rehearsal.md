# Real nodes followed a rehearsal's voters

**Found by** an independent tester (a model), on a fix for [leaving a dead endpoint](leaving-a-dead-endpoint-stops-writes.md). No release had it.

**How it showed.** Ingest nodes ran on while their store was down. A rehearsal ran on a copy of the store in the voters' own folders, which were then rolled back.
The real table had a row of the rehearsal, also after a restart. A table that only the rehearsal had purged was missing on one node until all were restarted.

**Cause.** That fix told a move from a rehearsal only by the folders' device and inode. Its author knew of this case, and wrongly took it for enough that such a node commits nothing.

**Fix.** That fix was undone. To a node whose store is down, such a rehearsal looks just like a move.

**Cost.** The older bug is back.

**Test.** `StoreProofTest.aNodeWhoseStoreIsDownFollowsNoRehearsalInTheVotersOwnFolders`.
