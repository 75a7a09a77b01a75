# Scans that nobody read on kept others waiting

**Found by** an independent tester (a model), on cuts, scans and budgets.

**How it showed.** A query with 14 `EXISTS` waited for itself until its timeout. Twelve open cursors stopped a read of another table.

**Cause.** Since this round each scan kept 4 MiB of a pool that holds twelve such at 1.5 GiB, until it was read to its end.

**Fix.** A scan that has ended, or whose reader has stood still for half a second, keeps only 1 MiB. Keeping none was rejected, since nothing would then bound the heap.

**Cost, and what is left.** The limit is only about four times higher, and a stopped scan may hold more than is counted. Scans of batches over 1 MiB keep all their room.

**Tests.** `DeliveryTest`, with one expected failure. The tester's two scripts hold, as does the one of concurrent `SELECT *`. The tests were not run without the fix.
