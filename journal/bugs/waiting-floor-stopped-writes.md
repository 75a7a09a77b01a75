# A floor that waited stopped a table's merges, and then its writes

**Found by** an independent tester (a model), on the core, by reading. The fix of [144](144-removed-rows-come-back.md) caused it, so it was never released.

**How it showed.** The controller had no quorum, and a table with retention kept getting rows that were already too old. With `log.max_unmerged_files` at 10, all its writes soon got `OVERLOADED`.

**Cause.** Files with expired rows were kept out of merges while a floor was under way, to spare work on rows that were about to go. That used to last one commit, and since 144 lasts as long as
the controller takes. Those files still count as waiting for compaction.

**Fix.** They are kept out only in the round that proposes the floor.

**Cost.** Some rows are merged just before they are removed.

**Test.** `UpkeepTest.expiredRowsAreMergedWhileTheirFloorWaitsForTheController`.
