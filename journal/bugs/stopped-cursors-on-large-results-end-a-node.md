# Open cursors on large rows from DuckDB ended a node

**Found by** a developer (a model), trying to break [the fix for stopped readers](stopped-readers-keep-their-room.md).

**How it showed.** 45 cursors that had each fetched one row of `SELECT repeat('x', 5000000) || i FROM range(3) r(i)` ended a node of 1.5 GiB with `OutOfMemoryError`. So did 31 on a window function over a table of such rows.

**Cause.** A statement held up to three batches of its result outside any budget. For results that came from a scan, the scan's own reservation had hidden that.

**Fix.** A client's statement hands over its rows as a scan does: in lent heap or the spill folder, with rows of over 512 KiB taking turns. It takes the next batch from DuckDB only when the reader is nearly ready. Its own queue is gone.

**Cost.** On such a node, the sixth to eleventh client that stops within a row of 5 MB gets `OVERLOADED` after 30 s, as do other reads of such rows meanwhile. That also held for open cursors, until they were made to let go of a row that they have sent (`StoppedCursorsTest`). Results go through the spill folder while stopped readers hold all the spare heap. Speed was not measured.

**Test.** `DeliveryTest.aStatementWhoseClientHasStoppedHoldsOneLargeRowAndCountsIt`. Both scenes were run again on real nodes, and none ended.
The refusal was [fixed later](slow-clients-held-large-rows.md).
