# After a restore, a table with a full definition could not be dropped, and kept expired rows

**Found by** an independent tester (a model), on the operator's tools and the store.

**How it showed.** A wide table had as many schemas as its definition can hold. A restore added one more, and every later change was refused as too large.

**Cause.** The limit applied to every revision, also to a drop or a floor.

**Fix.** It applies only to a change that adds columns, views or indexes, as the cluster's capacity does.

**Cost.** None.

**Test.** `CapacityTest.aDefinitionThatARestoreHasOverfilledCanBeDroppedAndGetAFloorButNotGrow`.
