# A cast took the type of a namesake in another SELECT

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** A cast took the type of a namesake in another SELECT: binder errors, and decimals summed as DOUBLEs.

**Cause.** [An earlier fix](one-cast-spelled-two-ways.md) let casts with the same words share a type.

**Fix.** The rewrite was undone.

**Test.** `PostgresCastsTest.aCastHasTheTypeOfItsOwnOperand`.
