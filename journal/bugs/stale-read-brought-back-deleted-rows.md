# A `stale_ok` read brought back deleted rows

**Found by** an independent tester (a model) with a recorded load, on a node that had just lost its links, and on the spare nodes among 25.

**How it showed.** After a DELETE had returned, a `stale_ok` read that met one unreachable partition gave every deleted row, also of the partitions that had answered.

**Cause.** The silent partition was put at the boundary of whichever catalog version the node had. That lay below the DELETE's boundary, and a DELETE counts only at a cut that covers all of its boundary.

**Fix.** `CutChooser.finish`, through which every fresh cut goes, raises it to the boundary of the last DELETE of its schema version. Those positions are durable. A cut that a caller names, and a watermark, are never raised.
The [fix for missing durable rows](stale-read-lacked-durable-rows.md) closes the same scenes, but can rest on a new committer's word. This one rests on the definition alone.

**Cost.** None measurable: one look at the definition.

**Test.** `CutChooserTest.aFreshCutCountsEveryDeleteOfItsVersion`.
