# `erased` is reached for a purge that a restore undid (open)

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A table had an ERASE, and was backed up, purged and restored. A cut from before the purge reached `erased`, with all rows readable.

**Cause.** After a restore, an older token passes if it covers an ERASE. A PURGE has no token of its own, so a wait does not say which of the two it means.

**What failed.** I accepted only tokens with the very schema version of an ERASE. That changed nothing: tokens name the last statement's version, and on a quiet table the cut was the ERASE's token, byte for byte.
So one request must get `reached` for the ERASE, which the backup has, and `POSITION_LOST` for the purge. Refusing all older tokens would be sound, but would end every wait for an ERASE across a restore, which 0.6.0 allows.
The way out is a wait that names the purge, which is a new feature. Until then a write's token is safe, since it always gets `POSITION_LOST`.

**Test.** `TokenUsesTest.expectedFailureACutFromAfterAnEraseReachesErasedThoughItsPurgedTableIsBack`.
