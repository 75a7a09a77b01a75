# A stopped partition made the others refuse late rows

**Found by** an independent tester (a model), on the core, from a lead. [The fix for revived rows](retention-brought-back-a-replaced-row.md) caused it.

**How it showed.** Retention came due in a table with a primary key between the deaths of two nodes. The sound partitions refused each batch with an expired row until the test ended.

**Cause.** A floor is announced only if all partitions answer. If one stopped after that, the floor stayed due, and leaders hold back its rows meanwhile.

**Fix.** The committer drops such a floor, which withdraws it. It is proposed again, and announced once all answer. A floor that is in force already is not dropped.

**Cost.** A failover in those seconds starts the floor's steps again.

**Test.** `KeyedFloorsTest`, which failed without the fix.
