# One table's damaged root or pointer stopped a restore, and its purge all definitions

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** After the loss of all disks no node served, since one table's root was cut short. `DROP TABLE PURGE` of a table with a damaged pointer never ended, nor did any later definition.

**Cause.** The controller went on past a missing file, but repeated the step for a damaged one. A purge parsed the pointer that it was about to replace.

**Fix.** Damage is treated like a missing file, and a purge writes its tombstone over whatever is there.
Damaged loans failed every backup and every outside reader of the table for good, so the next loan replaces them with one of all versions.

**Cost.** None.

**Test.** `DamagedTableTest`.
