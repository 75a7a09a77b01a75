# Two tests of restores failed by chance

**Found by** a developer (a model), when `RestoreTest` failed in a full run.

**How it showed.** `emptyDisksWaitForTheStoreAndThenRestoreAboveEveryEpoch` wanted every epoch above 10,000 after a restore. `FirstEpochsTest` wanted the first epoch 10,000 above the highest that the tables had seen.

**Cause.** The tests were wrong. Their 10,000 was half of the 20,000 epochs that a record once allowed. A record now allows 2,000, and a restore skips a random number below 131,072. So the tests passed only when the draw was large enough: by reading, the first failed in one run of 16.

**Fix.** Both compare with the ceiling of the record itself, which is what the promise is about. They now pass for every draw.

**Cost.** None.
