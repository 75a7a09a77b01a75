# Scans that nobody read on kept others waiting

**Found by** an independent tester (a model), on cuts, scans and budgets.

**How it showed.** A query with 14 `EXISTS` waited for itself until its timeout. Twelve open cursors stopped a read of another table.

**Cause.** Since this round each scan kept 4 MiB of a pool that holds twelve such at 1.5 GiB, until it was read to its end. A task whose rows waited for that room kept its own memory too.

**Fix.** Nothing waits for the reader while it holds memory. Each page stays in heap that the node's pool lends without waiting, or in the spill folder, and the reader fetches it from there
in batches of 256 KiB. Tasks run to their end, and a slow reader only puts off the next. The budgets of held-back rows and spools were outside the memory plan, and are now lent by the pool.

**What failed.** The first fix shrank a stopped scan's room to 1 MiB after half a second. That only moved the limit to 45 scans, and counted less than they held.
The first version of this one ended a node with 60 subqueries over rows of 1 MB: a scan that waited for its reader still referred to the first page of each task.

**Cost.** Rows that find no spare heap are copied once more on their way to disk. Requests and background work get less than two thirds of the pool while much is lent. Speed was not measured.

**What is left.** A single row of over 512 KiB cannot be sliced. Such rows share 1/64 of `node.memory`, and [wait on disk for a slow client](slow-clients-held-large-rows.md).
DuckDB's inputs let go of theirs at once, so a query does not wait for itself. A task that is over 1 GiB ahead, or finds the spill folder full, has to stand still, and fails after 5 s of that if another waits for its memory.

**Tests.** `ScanMemoryTest.readersThatHaveStoppedKeepNoOtherWaiting` and `oneQueryDoesNotWaitForTheLargeRowsThatItHasSeen` fail without the fix. `DeliveryTest` and `TaskMemoryTest` cover the rules, and `LeastNodeTest` the whole.
On real nodes of 1.5 GiB, 60 open cursors and a query of 60 subqueries over 480,000 rows now pass.
