# One cast without a type changed what all others meant

**Found by** an independent tester (a model), on [the rewrite of casts of columns](casts-of-columns-were-duckdbs.md), which no release had.

**How it showed.** One cast whose type was not found turned the fix off for its statement, in silence.

**Cause.** [An earlier fix](one-cast-spelled-two-ways.md) changed no cast unless all had a type.

**Fix.** The rewrite was undone.

**Test.** `PostgresCastsTest.aCastHasTheTypeOfItsOwnOperand`.
