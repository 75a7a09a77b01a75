# One damaged pointer kept every node out after a change of store settings

**Found by** an independent tester (a model), on the fixes of identity, store and backup.

**How it showed.** One table's pointer was empty, and the nodes started with another `store.url`. None joined, so the table could not even be dropped.

**Cause.** The comparison of saved versions with the store's pointers passed over a missing pointer, but failed on a damaged one.

**Fix.** It passes over both. The table's committer names the file.

**Cost.** None.

**Test.** `OldCopyTest.aDamagedPointerKeepsNoNodeFromJoining`.
