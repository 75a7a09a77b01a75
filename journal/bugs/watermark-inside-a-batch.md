# A read at an index's watermark had a part of a batch

**Found by** an independent tester (a model), on the latest fixes.

**How it showed.** With no fault, one batch of 600,000 rows went into a table with a search index. The index's watermark stood at row 349,930, and a read at it counted that many.

**Cause.** The watermark was the end of the stage's pieces. Since the fix of [130](130-one-indexed-row.md), a step may end inside a batch, to bound its memory.
The test showed an older way too: a backfill from files cuts its steps by counts of rows.

**Fix.** Pieces still end anywhere. The watermark is the last replicated position, noted at a mark, or the last start record that they have reached (`WholeBatches`).
Nothing more is saved or lent: a new leader has no watermark until it has passed all that it recovered. A rebuilt stage starts from the watermark of the one that it replaces.
For a short while the manual listed this as a limit, which was no fix.

**Cost.** Files do not tell where batches ended. So during a backfill a partition's watermark, and a wait for any of its rows, stay put until its history is done.
After a failover, the watermark is `null` until the pieces reach the new start record, a step later than before.

**Tests.** `StageWatermarksTest` reads the watermark after every step, from the log and from files; both fail without the fix. `WatermarkTest` has loans, lost pieces and a stage that is far behind.
